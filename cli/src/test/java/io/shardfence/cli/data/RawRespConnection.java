package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Returns replies with their type bytes, which a client library would hide. */
final class RawRespConnection implements AutoCloseable {
    private final Socket socket;
    private final BufferedReader input;

    /** {@code text} is the first line, or the content of a bulk string. */
    record Reply(char type, String text, List<Reply> elements) {
        List<String> listTexts() {
            return elements.stream().map(Reply::text).toList();
        }
    }

    RawRespConnection(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }

    Reply runCommand(List<String> arguments) throws IOException {
        StringBuilder command = new StringBuilder("*" + arguments.size() + "\r\n");
        arguments.forEach(argument -> command.append("$" + argument.length() + "\r\n" + argument + "\r\n"));
        socket.getOutputStream().write(command.toString().getBytes(ISO_8859_1));
        return readReply();
    }

    Reply runCommand(String... arguments) throws IOException {
        return runCommand(List.of(arguments));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private Reply readReply() throws IOException {
        String line = input.readLine();
        char type = line.charAt(0);
        String text = line.substring(1);
        int length = "$*%".indexOf(type) < 0 ? -1 : Integer.parseInt(text);
        List<Reply> elements = new ArrayList<>();
        if (type == '$' && length >= 0) {
            StringBuilder content = new StringBuilder();
            while (content.length() < length) {
                content.append((char) input.read());
            }
            input.readLine();
            return new Reply('"', content.toString(), elements);
        }
        while (elements.size() < (type == '%' ? 2 * length : length)) {
            elements.add(readReply());
        }
        return new Reply(type, text, elements);
    }
}
