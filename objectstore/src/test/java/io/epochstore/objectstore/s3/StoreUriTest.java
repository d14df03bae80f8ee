package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreUriTest {
    @Test
    void parsesEveryPart() {
        assertThat(StoreUri.parseList("s3://one, S3://two/a/b/?region=r&endpoint=http://localhost:9000/"))
                .containsExactly(
                        new StoreUri("one", "", null, null),
                        new StoreUri("two", "a/b/", URI.create("http://localhost:9000"), "r"))
                .map(StoreUri::toString)
                .containsExactly("s3://one", "s3://two/a/b?endpoint=http://localhost:9000&region=r");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    bucket                          | expected s3://bucket
                    s3://bucket/../other            | expected s3://bucket
                    s3://bucket?endpont=http://h    | endpont
                    s3://bucket?endpoint=localhost  | endpoint must be
                    s3://bucket?endpoint=http://h:x | port number
                    s3://bucket?addressing=host     | path or virtual
                    s3://bucket?region=a&region=b   | repeated
                    s3://bucket/a,s3://bucket/a/    | listed twice
                    s3://user:hunter2@bucket        | cannot hold credentials
                    """)
    void namesTheError(String text, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> StoreUri.parseList(text))
                .withMessageContaining(expectedMessage)
                .withMessageNotContaining("hunter2");
    }
}
