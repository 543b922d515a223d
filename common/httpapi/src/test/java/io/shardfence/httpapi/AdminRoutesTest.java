package io.shardfence.httpapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.StartCommand;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class AdminRoutesTest {
    private static final List<String> TEXT_PARTS =
            List.of("a", "/", "%2F", "+", " ", "..", "?x=&", "\"\\", "\n", "é", "😀", "#");

    static List<AdminRoute> listRoutes() {
        return AdminRoutes.ALL;
    }

    @Test
    void leavesOutFieldsThatHaveTheirDefault() {
        AdminRequest start = AdminRequest.newBuilder()
                .setCommand(Command.newBuilder()
                        .setId("a")
                        .setStart(StartCommand.newBuilder().setStopId("b")))
                .build();

        assertThat(Json.parseObject(AdminRoutes.encodeRequest(start).body().getBytes(UTF_8)))
                .containsOnlyKeys("id", "caller", "invocation", "stop_id");
    }

    @Test
    void dryRunOfANodeChangeTakesTheBodyOfItsCommand() {
        List<AdminRoute> routes = AdminRoutes.ALL.stream()
                .filter(route -> route.path().template().equals("/v1/nodes/plan"))
                .toList();
        byte[] body = "{\"id\":\"a\",\"caller\":\"b\",\"remove\":\"server-1\"}".getBytes(UTF_8);

        assertThat(AdminRoutes.decodeRequest(routes, Json.parseObject(body))
                        .getNodePlan()
                        .getRemove())
                .isEqualTo("server-1");
    }

    @Test
    void everyCommandAndQueryHasARoute() {
        Stream<String> commands = getKinds(Command.getDescriptor())
                // Nodes write these audit records themselves.
                .filter(kind -> !Set.of(
                                "step_down",
                                "trust_disks",
                                "lost_nodes",
                                "begin_backup_operation",
                                "end_backup_operation",
                                "failed_logins",
                                "reload_credentials")
                        .contains(kind))
                .map(kind -> "command." + kind);
        Stream<String> queries = getKinds(AdminRequest.getDescriptor()).filter(kind -> !kind.equals("command"));

        assertThat(Stream.concat(commands, queries))
                .allSatisfy(kind -> assertThat(AdminRoutes.ALL)
                        .anyMatch(route -> (String.join(".", route.fieldPath()) + ".").startsWith(kind + ".")));
    }

    @Test
    void briefStatusOmitsTheFieldsThatItDoesNotCompute() {
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getStatusBuilder().setBrief(true);
        AdminReply.Builder reply = AdminReply.newBuilder();
        reply.getStatusBuilder().setShardCount(60).addHoldsBuilder().setName("nightly");

        byte[] body = Json.formatBytes(AdminRoutes.encodeReply(request.build(), reply.build()));

        assertThat(Json.parseObject(body))
                .containsKeys("shard_count", "holds", "last_backup")
                .doesNotContainKeys(
                        "unavailable_shard_count",
                        "problem_count",
                        "serving_shard_count",
                        "topology_version",
                        "down_nodes",
                        "balanced");
        assertThat(AdminRoutes.decodeReply(request.build(), body)).isEqualTo(reply.build());
    }

    @ParameterizedTest
    @MethodSource("listRoutes")
    void randomRequestsAndRepliesSurviveEncoding(AdminRoute route) {
        Random random = new Random(1);
        for (int round = 0; round < 50; round++) {
            AdminRequest request = createRequest(route, random);
            AdminReply.Builder reply = AdminReply.newBuilder();
            reply.setField(route.getReplyField(), fillMessage(reply.newBuilderForField(route.getReplyField()), random));

            HttpCall call = AdminRoutes.encodeRequest(request);
            byte[] replyBody =
                    Json.formatBytes(AdminRoutes.encodeReply(AdminRequest.getDefaultInstance(), reply.build()));

            assertThat(decodeCall(call.method(), call.target(), call.body().getBytes(UTF_8)))
                    .isEqualTo(request);
            assertThat(AdminRoutes.decodeReply(request, replyBody)).isEqualTo(reply.build());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    POST | /v1/stop | ``                                | 'id' is required
                    POST | /v1/stop | {"id":""}                         | 'id' is required
                    POST | /v1/stop | {"id":7}                          | 'id' must be a string, but is 7
                    POST | /v1/stop | {"id":"a","id":"b"}               | Duplicate field
                    POST | /v1/stop | {"id":"a"} {}                     | text after
                    POST | /v1/stop | {"id":"a"                         | malformed JSON
                    POST | /v1/stop | ["id"]                            | must be a JSON object
                    POST | /v1/stop | {"id":"\\ud800"}                  | surrogate
                    POST | /v1/stop | {"id":"a","hld":"x"}              | unknown field 'hld'
                    POST | /v1/stop | {"id":"a","forwarded":true}       | unknown field 'forwarded'
                    POST | /v1/stop | {"id":"a","wait_cleanup":"true"}  | must be true or false
                    POST | /v1/stop | {"id":"a","timeout_ms":-1}        | must be an integer from 0
                    POST | /v1/stop | {"id":"a","timeout_ms":1.5}       | must be an integer
                    POST | /v1/stop | {"id":"a","timeout_ms":4294967297} | must be an integer
                    POST | /v1/stop | {"id":"a","timeout_ms":99999999999999999999} | out of range
                    POST | /v1/stop | {"id":[[[[[[[[[[[[[[[[[1]]]]]]]]]]]]]]]]]} | nesting depth
                    POST | /v1/stop?id=b | {"id":"a"}                   | 'id' is given twice
                    POST | /v1/start | {"id":"a","stop_id":""}          | 'stop_id' must not be empty
                    POST | /v1/start | {"id":"a","hold":"h","stop_id":""} | 'stop_id' must not be empty
                    POST | /v1/start | {"id":"a","stop_id":null}        | 'stop_id' must not be empty
                    POST | /v1/start | {"id":"a","hold":""}             | 'hold' must not be empty
                    POST | /v1/start | {"id":"a","hold":null,"all":true} | 'hold' must not be empty
                    POST | /v1/start?hold= | {"id":"a"}                 | 'hold' must not be empty
                    POST | /v1/start?stop_id= | {"id":"a"}              | 'stop_id' must not be empty
                    POST | /v1/nodes?remove= | {"id":"a","node":{}}     | 'remove' must not be empty
                    POST | /v1/jobs?shard= | {"id":"a","kind":"drain"}  | 'shard' is required
                    POST | /v1/stop | {"id":"a","hold":""}              | 'hold' must not be empty
                    POST | /v1/nodes | {"id":"a","remove":"s","node":null} | 'node' must not be empty
                    POST | /v1/nodes | {"id":"a","remove":"","node":{}} | 'remove' must not be empty
                    POST | /v1/jobs | {"id":"a"}                        | 'kind' must be one of [reshard, drain]
                    POST | /v1/jobs | {"id":"a","kind":"drain"}         | 'shard' is required
                    POST | /v1/jobs | {"id":"a","kind":"reshard","range":"0%..1%","to":"1"} | must be an array
                    POST | /v1/jobs | {"id":"a","kind":"reshard","range":"0%..1%","to":[null]} | must be an integer
                    POST | /v1/nodes | {"id":"a","node":{"role":"king"}} | one of [coordinator, server]
                    GET  | /v1/map?from=12 | ``                         | must be 16 hex digits
                    GET  | /v1/history?limit=ten | ``                   | must be an integer
                    GET  | /v1/jobs/%zz | ``                            | percent-encoding
                    """)
    void malformedRequestIsRefusedWithItsCause(String method, String target, String body, String expectedCause) {
        assertThatThrownBy(() -> decodeCall(method, target, body.getBytes(UTF_8)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedCause);
    }

    @Test
    void corruptedBodyIsDecodedOrRefusedButNeverCrashes() {
        Random random = new Random(2);
        int refusalCount = 0;
        for (int round = 0; round < 20_000; round++) {
            HttpCall call = AdminRoutes.encodeRequest(createRequest(AdminRoutes.ALL.get(random.nextInt(10)), random));
            byte[] body = call.body().getBytes(UTF_8);
            body[random.nextInt(body.length)] = (byte) random.nextInt(256);
            try {
                assertThat(decodeCall(call.method(), call.target(), body).hasCommand())
                        .isTrue();
            } catch (InvalidInputException e) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isBetween(10_000, 19_999);
    }

    private static AdminRequest decodeCall(String method, String target, byte[] body) {
        String[] parts = target.split("\\?", 2);
        Map<String, List<String>> query = new LinkedHashMap<>();
        for (String parameter : parts.length == 2 ? parts[1].split("&", -1) : new String[0]) {
            String[] pair = parameter.split("=", 2);
            query.put(pair[0], List.of(URLDecoder.decode(pair[1], UTF_8)));
        }
        AdminRoute route = AdminRoutes.ALL.stream()
                .filter(candidate ->
                        candidate.method().equals(method) && candidate.path().matchPath(parts[0]) != null)
                .findFirst()
                .orElseThrow();
        return AdminRoutes.decodeRequest(
                AdminRoutes.findVariants(route),
                RequestFields.collectFields(route.path().matchPath(parts[0]), query, body));
    }

    private static Stream<String> getKinds(Descriptor type) {
        return type.getRealOneofs().get(0).getFields().stream().map(FieldDescriptor::getName);
    }

    private static AdminRequest createRequest(AdminRoute route, Random random) {
        AdminRequest.Builder request = AdminRequest.newBuilder().setTimeoutMs(random.nextInt(30_000));
        Message.Builder builder = request;
        for (String name : route.fieldPath()) {
            if (builder instanceof Command.Builder command) {
                command.setId(createText(random)).setCaller(createText(random)).setInvocation(random.nextLong());
            }
            builder = builder.getFieldBuilder(builder.getDescriptorForType().findFieldByName(name));
        }
        fillMessage(builder, random);
        for (String name : route.requiredFields()) {
            FieldDescriptor field = builder.getDescriptorForType().findFieldByName(name);
            if (field != null && field.getType() == FieldDescriptor.Type.ENUM && !builder.hasField(field)) {
                // The value 0 stands for an absent field, which the route refuses.
                builder.setField(field, field.getEnumType().getValues().get(1));
            }
        }
        return request.build();
    }

    private static Message fillMessage(Message.Builder builder, Random random) {
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                builder.addRepeatedField(field, createValue(builder, field, random));
            } else if (!field.hasPresence() || random.nextBoolean()) {
                builder.setField(field, createValue(builder, field, random));
            }
        }
        return builder.build();
    }

    private static Object createValue(Message.Builder parent, FieldDescriptor field, Random random) {
        return switch (field.getType()) {
            case INT32 -> Integer.valueOf(random.nextInt(Integer.MAX_VALUE));
            case INT64 -> Long.valueOf(random.nextLong(Long.MAX_VALUE));
            case FIXED64 -> Long.valueOf(random.nextLong());
            case BOOL -> random.nextBoolean();
            case STRING -> createText(random);
            case BYTES -> ByteString.copyFromUtf8(createText(random));
            case ENUM ->
                field.getEnumType()
                        .getValues()
                        .get(random.nextInt(field.getEnumType().getValues().size()));
            default -> fillMessage(parent.newBuilderForField(field), random);
        };
    }

    private static String createText(Random random) {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(TEXT_PARTS.get(random.nextInt(TEXT_PARTS.size())));
        } while (random.nextBoolean());
        return String.join("", parts);
    }
}
