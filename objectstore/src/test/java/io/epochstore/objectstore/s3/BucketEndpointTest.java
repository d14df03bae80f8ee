package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resolves endpoints without opening a connection. */
class BucketEndpointTest {
    private final Properties originalProperties =
            (Properties) System.getProperties().clone();

    @TempDir
    Path directory;

    @AfterEach
    void restoreProperties() {
        System.setProperties(originalProperties);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                          | ''                                         | https://data.s3.us-east-2.amazonaws.com
            use_fips_endpoint=true                      | ''                                         | https://data.s3-fips.us-east-2.amazonaws.com
            use_dualstack_endpoint=true                 | ''                                         | https://data.s3.dualstack.us-east-2.amazonaws.com
            endpoint_url=http://a.test:9000/            | ''                                         | http://a.test:9000/data
            endpoint_url=http://a.test                  | addressing=virtual                         | http://data.a.test
            endpoint_url=http://a.test                  | endpoint=http://b.test                     | http://b.test/data
            use_fips_endpoint=true                      | endpoint=https://b.test&addressing=virtual | https://data.b.test
            endpoint_url=http://a.test;s3=; addressing_style=virtual                           | ''  | http://data.a.test
            endpoint_url=http://a.test;services=s;[services s];s3=; endpoint_url=http://b.test | ''  | http://b.test/data
            endpoint_url=http://a.test;ignore_configured_endpoint_urls=true                    | ''  | https://data.s3.us-east-2.amazonaws.com
            """)
    void combinesUriAndProfile(String profileLines, String query, String expectedUrl) throws IOException {
        assertThat(resolveEndpoint(profileLines, query).url()).hasToString(expectedUrl);
    }

    @Test
    void systemPropertyOverridesProfile() throws IOException {
        System.setProperty("aws.endpointUrlS3", "https://b.test");

        assertThat(resolveEndpoint("endpoint_url=http://a.test", ""))
                .isEqualTo(new BucketEndpoint(URI.create("https://b.test/data"), "s3", "us-east-2"));
    }

    @ParameterizedTest
    @CsvSource({
        "endpoint_url=a.test:9000, must have the form",
        "endpoint_url=http://a.test;use_fips_endpoint=true, FIPS"
    })
    void invalidSettingIsRefused(String profileLines, String expectedMessage) {
        assertThatThrownBy(() -> resolveEndpoint(profileLines, ""))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    private BucketEndpoint resolveEndpoint(String profileLines, String query) throws IOException {
        Path file =
                Files.writeString(directory.resolve("config"), "[profile test]\n" + profileLines.replace(';', '\n'));
        System.setProperty("aws.configFile", file.toString());
        System.setProperty("aws.profile", "test");
        System.setProperty("aws.region", "us-east-2");
        return BucketEndpoint.resolve(StoreUri.parse("s3://data?" + query));
    }
}
