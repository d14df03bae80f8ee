package io.epochstore.objectstore.s3;

import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/**
 * The credentials for a store on this machine, such as the emulator. Such a store has no use for the machine's cloud
 * role, so the metadata services are not asked.
 */
final class LoopbackCredentials implements AwsCredentialsProvider {
    private final AwsCredentialsProvider localSources = AwsCredentialsProviderChain.of(
            SystemPropertyCredentialsProvider.create(),
            EnvironmentVariableCredentialsProvider.create(),
            ProfileCredentialsProvider.create());

    @Override
    public AwsCredentials resolveCredentials() {
        try {
            return localSources.resolveCredentials();
        } catch (SdkClientException failure) {
            throw SdkClientException.create(
                    "no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY (the emulator accepts any value)",
                    failure);
        }
    }
}
