package io.epochstore.emulator.http;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Longs;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.EmulatorControl;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.s3.Request;
import io.epochstore.emulator.s3.RequestHead;
import io.epochstore.emulator.s3.Response;
import java.io.IOException;
import java.util.Map;

/** Serves {@link EmulatorControl} to {@link EmulatorClient}. No latency or fault applies to these requests. */
final class ControlEndpoint {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final EmulatorControl control;

    ControlEndpoint(EmulatorControl control) {
        this.control = control;
    }

    static boolean isControlRequest(RequestHead head) {
        return EmulatorClient.PATH_PREFIX.equals("/" + head.bucket() + "/");
    }

    Response executeRequest(Request request) {
        try {
            return dispatchRequest(request.head(), request.document());
        } catch (IllegalArgumentException | IOException e) {
            return Response.createText(400, "text/plain; charset=utf-8", e.getMessage() + "\n");
        }
    }

    private Response dispatchRequest(RequestHead head, String body) throws IOException {
        String route = head.method() + " " + head.key();
        Object result = Map.of();
        switch (route) {
            case "PUT profile" -> control.setProfile(LatencyProfile.parse(body.strip()));
            case "POST faults" -> result = control.addFault(JSON.readValue(body, FaultRule.class));
            case "GET faults/match-count" -> result = control.getMatchCount(parseNumber(head, "id"));
            case "POST faults/disable" -> control.disableFault(parseNumber(head, "id"));
            case "POST faults/remove" -> control.removeFault(parseNumber(head, "id"));
            case "DELETE faults" -> control.clearFaults();
            case "POST virtual-objects/load" -> control.loadVirtualObjects();
            case "GET statistics" -> result = control.getStatistics();
            case "GET events" -> result = control.getEvents(parseNumber(head, "from"));
            default -> throw new IllegalArgumentException("unknown control request " + route);
        }
        return Response.createText(200, "application/json", JSON.writeValueAsString(result) + "\n");
    }

    private static long parseNumber(RequestHead head, String name) {
        Long value = Longs.tryParse(head.getParameter(name));
        if (value == null) {
            throw new IllegalArgumentException(
                    "parameter " + name + "='" + head.getParameter(name) + "' is not an integer");
        }
        return value;
    }
}
