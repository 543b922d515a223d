package io.shardfence.bench.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardfence.config.NodeEntry;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One RESP2 connection. A reply is a string, null, or a list of replies. */
final class BlockingRespClient {
    private final OutputStream output;
    private final InputStream input;

    BlockingRespClient(NodeEntry server) throws IOException {
        Socket socket = new Socket(server.host(), server.respPort());
        socket.setTcpNoDelay(true);
        output = new BufferedOutputStream(socket.getOutputStream(), 1 << 16);
        input = new BufferedInputStream(socket.getInputStream(), 1 << 16);
    }

    void sendCommands(List<List<String>> commands) throws IOException {
        for (List<String> command : commands) {
            output.write(("*" + command.size() + "\r\n").getBytes(ISO_8859_1));
            for (String argument : command) {
                output.write(("$" + argument.length() + "\r\n" + argument + "\r\n").getBytes(ISO_8859_1));
            }
        }
        output.flush();
    }

    @Nullable
    Object readReply() throws IOException {
        int type = input.read();
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the server has closed the connection");
            }
            line.append((char) next);
        }
        String text = line.toString().strip();
        if (type == '-') {
            throw new IOException(text);
        } else if (type != '$' && type != '*') {
            return text;
        }
        int length = Integer.parseInt(text);
        if (length < 0) {
            return null;
        } else if (type == '$') {
            return new String(input.readNBytes(length + 2), 0, length, ISO_8859_1);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        while (elements.size() < length) {
            elements.add(readReply());
        }
        return elements;
    }
}
