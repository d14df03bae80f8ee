package io.epochstore.emulator.s3;

import io.epochstore.emulator.storage.ContentBuffer;

/**
 * A completely received request.
 *
 * @param head the request line and headers
 * @param content the body of an object upload, otherwise empty; released by whoever executes the request
 * @param document any other body. It is on the heap, so that deletions and control calls work when storage is full.
 */
public record Request(RequestHead head, ContentBuffer content, String document) {}
