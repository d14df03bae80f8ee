package io.epochstore.core.format.metadata;

/**
 * What a repair could not prove about a segment. A suspended segment is readable, and refuses every mutation and its retention
 * policy until the operator resolves it. Each constant includes the earlier ones, and its ordinal is its stored code.
 */
public enum Suspension {
    NONE,
    /** A truncation, a retention change or the deletion may be lost. The length and the writers' sequences are proved. */
    METADATA,
    /** Appends, a seal or a writer's sequence may be lost too, so another append could reuse an offset or apply twice. */
    APPENDS
}
