package io.epochstore.objectstore.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginsTest {
    @ParameterizedTest
    @CsvSource({
        "http://127.0.0.1:9000, true",
        "http://[::1]:9000, true",
        "http://LOCALHOST, true",
        "https://localhost.example.com, false",
        "http://192.0.2.1, false"
    })
    void recognizesLoopbackEndpoints(URI url, boolean expected) {
        assertThat(Origins.isLoopback(url)).isEqualTo(expected);
    }
}
