package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.server.TestAuthenticators;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestGuardTest {
    private static final int ADMITTED = 0;

    private final RequestGuard loopback = new RequestGuard("cluster-a", "127.0.0.1", null);
    private final RequestGuard secured =
            new RequestGuard("cluster-a", "node.example", TestAuthenticators.createForFiles("resp"));

    @ParameterizedTest
    @CsvSource({
        "127.0.0.1:7400,,0",
        "LOCALHOST:7400,,0",
        "[::1]:7400,,0",
        "localhost:7400,http://localhost:7400,0",
        "localhost:7400,http://localhost:3000,403",
        "localhost:7400,https://page.example,403",
        "localhost:7400,null,403",
        "page.example:7400,http://page.example:7400,403",
        "127.0.0.1.page.example,,403"
    })
    void loopbackAdmitsOnlyItsOwnOrigin(String host, String origin, int expectedStatus) {
        HttpHeaders headers = new DefaultHttpHeaders().set("Host", host);
        if (origin != null) {
            headers.set("Origin", origin);
        }

        assertThat(getStatus(loopback.checkSender(headers))).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({
        "'',PUBLIC,0",
        "'',READ_ONLY,401",
        "Bearer,READ_ONLY,401",
        "Bearer operato,READ_ONLY,401",
        "Bearer resp,READ_ONLY,401",
        "Basic operator,READ_ONLY,401",
        "Bearer reader,READ_ONLY,0",
        "Bearer reader,OPERATOR,403",
        "bearer operator,OPERATOR,0"
    })
    void tokenDecidesAccess(String authorization, Route.Access access, int expectedStatus) {
        HttpHeaders headers = new DefaultHttpHeaders().set("Authorization", authorization);

        assertThat(getStatus(secured.checkAccess(secured.identifyCaller(headers, access, "host"), access)))
                .isEqualTo(expectedStatus);
    }

    @Test
    void requestForAnotherClusterIsMisdirected() {
        HttpHeaders headers = new DefaultHttpHeaders().set(HttpApi.CLUSTER_HEADER, "cluster-b");

        assertThat(getStatus(loopback.checkSender(headers))).isEqualTo(421);
    }

    private static int getStatus(Response refusal) {
        return refusal == null ? ADMITTED : refusal.status();
    }
}
