package io.shardfence.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.shardfence.protocol.wire.Envelope;
import java.io.IOException;
import java.net.ProtocolException;

/** Limits the fields of a client's frame before it is parsed, because two bytes can become an object of a hundred. */
final class FieldCounts {
    /** Several times the fields of the largest batch. A frame of up to twice as many bytes cannot exceed it. */
    static final int MAX_FIELD_COUNT = 1 << 17;

    private static final int MAX_DEPTH = 16;

    private FieldCounts() {}

    static void checkFieldCount(ByteString frame) throws IOException {
        if (frame.size() > 2 * MAX_FIELD_COUNT) {
            int fieldCount = countFields(frame.newCodedInput(), Envelope.getDescriptor(), 0);
            if (fieldCount > MAX_FIELD_COUNT) {
                throw new ProtocolException(
                        "it sent " + fieldCount + " fields in one message, but the limit is " + MAX_FIELD_COUNT);
            }
        }
    }

    private static int countFields(CodedInputStream input, Descriptor type, int depth) throws IOException {
        int fieldCount = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            fieldCount++;
            if (depth > MAX_DEPTH
                    || wireType == WireFormat.WIRETYPE_START_GROUP
                    || wireType == WireFormat.WIRETYPE_END_GROUP) {
                throw new ProtocolException("it sent a protobuf group, or messages nested deeper than " + MAX_DEPTH);
            } else if (field != null
                    && field.getType() == FieldDescriptor.Type.MESSAGE
                    && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int previousLimit = input.pushLimit(input.readRawVarint32());
                fieldCount += countFields(input, field.getMessageType(), depth + 1);
                input.popLimit(previousLimit);
            } else {
                input.skipField(tag);
            }
        }
        return fieldCount;
    }
}
