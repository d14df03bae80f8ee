package io.epochstore.objectstore.s3;

import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Runs the contract on the store URI in {@code EPOCHSTORE_TEST_STORE}. CI sets it to a MinIO server. */
@EnabledIfEnvironmentVariable(named = "EPOCHSTORE_TEST_STORE", matches = ".+")
class ExternalStoreContractTest extends ObjectStoreContract {
    @Override
    List<StoreUri> getBuckets() {
        return StoreUri.parseList(System.getenv("EPOCHSTORE_TEST_STORE"));
    }
}
