package io.epochstore.server.listener;

/** A serialized response, of which its sender has already charged a part to another budget. */
public interface PrechargedResponse {
    int getPrechargedBytes();
}
