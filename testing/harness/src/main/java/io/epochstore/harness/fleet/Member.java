package io.epochstore.harness.fleet;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;

/**
 * One line of a host list.
 *
 * @param index counts the members of {@code role}, from 0
 * @param port the first of {@link #PORT_COUNT} ports that only this member uses on {@code host}
 */
public record Member(Role role, int index, String host, int port) {
    static final int PORT_COUNT = 3;

    public enum Role {
        NODE,
        ZOOKEEPER,
        EMULATOR,
        GENERATOR,
        CONTROLLER;

        @Override
        public String toString() {
            return Ascii.toLowerCase(name());
        }
    }

    String getName() {
        return role + "-" + index;
    }

    String getAddress() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
