package io.epochstore.emulator.control;

/**
 * Cumulative traffic of one client and operation.
 *
 * @param client the client's name, or the empty string if it sent none
 * @param operation the class of the requests
 * @param requestCount requests received, whatever their outcome
 * @param payloadBytes object bytes received (PUT) or sent (GET); zero for other operations
 */
public record Traffic(String client, Operation operation, long requestCount, long payloadBytes) {}
