package io.epochstore.emulator.storage;

/** What a listing reports about an object. */
public record ObjectInfo(String key, long sizeBytes, long createTimeMillis, StorageClass storageClass) {
    /** The classes whose objects S3 serves without a restore. An object's file stores the index of its class in this order. */
    public enum StorageClass {
        STANDARD,
        STANDARD_IA,
        INTELLIGENT_TIERING,
        GLACIER_IR
    }

    public ObjectInfo(String key, long sizeBytes, long createTimeMillis) {
        this(key, sizeBytes, createTimeMillis, StorageClass.STANDARD);
    }

    /** Compares keys as S3 does, by their UTF-8 bytes, which is the order of their code points. */
    public static int compareKeys(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int index = 0; index < commonLength; index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
