package io.epochstore.emulator;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs each test in both storage modes, with a new emulator and an AWS SDK client of it. */
@Timeout(60)
@ParameterizedClass(name = "onDisk={0}")
@ValueSource(booleans = {false, true})
abstract class SdkTestBase {
    @Parameter
    boolean isOnDisk;

    EmulatorFixture fixture;
    S3Client sdk;

    EmulatorOptions adjustOptions(EmulatorOptions options) {
        return options;
    }

    @BeforeEach
    void startEmulator(@TempDir Path directory) throws IOException {
        EmulatorOptions options = isOnDisk ? EmulatorOptions.onDisk(directory) : EmulatorOptions.inMemory();
        fixture = new EmulatorFixture(adjustOptions(options));
        sdk = fixture.createSdkClient();
    }

    @AfterEach
    void stopEmulator() {
        sdk.close();
        fixture.close();
    }
}
