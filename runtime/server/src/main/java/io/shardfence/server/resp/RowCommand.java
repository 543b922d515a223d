package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.routing.KeyTransaction.Step;
import java.util.List;

/** A command that runs the same step on each of its keys, by itself or as a part of a transaction. */
interface RowCommand extends Execution {
    List<ByteString> getKeys();

    Step getStep();

    /** For a transaction, which has run the steps itself. {@code results} has one for each key. */
    Reply createReply(List<DataResult> results);
}
