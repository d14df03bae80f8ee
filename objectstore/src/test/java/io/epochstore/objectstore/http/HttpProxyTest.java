package io.epochstore.objectstore.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Selects proxies without opening a connection. */
class HttpProxyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            https://s3.store.test  | ''                  | secure.test:3128
            http://s3.store.test   | ''                  | plain.test:80
            http://127.0.0.1:9000  | ''                  | none
            https://s3.store.test  | *                   | none
            https://s3.store.test  | a.test, .STORE.test | none
            https://s3.store.test  | ore.test            | secure.test:3128
            https://s3.store.test  | store.test:443      | none
            https://s3.store.test  | store.test:80       | secure.test:3128
            https://192.0.2.7      | 192.0.2.0/24        | none
            https://198.51.100.7   | 192.0.2.0/24        | secure.test:3128
            """)
    void selectsProxyFromVariables(URI origin, String exclusions, String expectedProxy) {
        Map<String, String> variables = Map.of(
                "HTTPS_PROXY",
                "http://user:secret@secure.test:3128/",
                "http_proxy",
                "plain.test",
                "NO_PROXY",
                exclusions);

        assertThat(HttpProxy.findProxy(origin, variables)
                        .map(HttpProxy::toString)
                        .orElse("none"))
                .isEqualTo(expectedProxy);
    }

    @Test
    void unsupportedProxyIsRefusedWithoutItsPassword() {
        assertThatThrownBy(() -> HttpProxy.findProxy(
                        URI.create("https://store.test"), Map.of("HTTPS_PROXY", "socks5://user:secret@a.test")))
                .hasMessageContaining("HTTPS_PROXY")
                .hasMessageNotContaining("secret");
    }
}
