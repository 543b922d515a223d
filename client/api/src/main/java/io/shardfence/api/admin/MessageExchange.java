package io.shardfence.api.admin;

import com.google.protobuf.Message;
import io.shardfence.httpapi.AdminRoute;
import io.shardfence.httpapi.HttpCall;
import io.shardfence.httpapi.Json;
import io.shardfence.httpapi.PathTemplate;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.Outcome;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A call outside the admin routes. Its reply has the type of {@code replyPrototype}, or is an ErrorReply. */
record MessageExchange(String method, PathTemplate path, Map<String, ?> fields, Message replyPrototype)
        implements Exchange<Message> {
    @Override
    public HttpCall encodeCall(int timeoutMs) {
        Map<String, @Nullable Object> copy = new LinkedHashMap<>(fields);
        copy.replace(AdminRoute.TIMEOUT_FIELD, timeoutMs);
        return HttpCall.encodeFields(method, path, copy);
    }

    @Override
    public Message decodeReply(HttpConnector.Response response) {
        Message.Builder builder =
                response.status() == 200 ? replyPrototype.newBuilderForType() : ErrorReply.newBuilder();
        return ProtoBinder.LENIENT
                .bindFields(Json.parseObject(response.body()), builder)
                .build();
    }

    @Override
    public Outcome getOutcome(Message reply) {
        return reply instanceof ErrorReply error ? error.getOutcome() : Outcome.getDefaultInstance();
    }

    @Override
    public Message createFailure(Outcome outcome) {
        return ErrorReply.newBuilder().setOutcome(outcome).build();
    }

    @Override
    public boolean changesState() {
        return method.equals("POST");
    }

    @Override
    public boolean isIdempotent() {
        return true;
    }
}
