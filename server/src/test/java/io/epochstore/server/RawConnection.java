package io.epochstore.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.MethodDescriptor;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/** A plaintext HTTP/2 client that reads only on demand, and that can stop at any byte of a request. */
final class RawConnection implements AutoCloseable {
    private static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private final Socket socket;
    private int streamId = -1;

    // What the node has granted to the latest call and to the connection, less what was sent.
    private long streamWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long connectionWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

    RawConnection(int port) throws IOException {
        socket = new Socket(TestListener.HOST, port);
        sendBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        sendBytes(encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]));
        sendBytes(encodeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]));
    }

    static byte[] encodeFrame(byte type, int flags, int streamId, byte[] payload) {
        return ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length)
                .putInt((payload.length << Byte.SIZE) | Byte.toUnsignedInt(type))
                .put((byte) flags)
                .putInt(streamId)
                .put(payload)
                .array();
    }

    void startCall(MethodDescriptor<?, ?> method) throws IOException {
        var block = new ByteArrayOutputStream();
        for (List<String> field : List.of(
                List.of(":method", "POST"),
                List.of(":scheme", "http"),
                List.of(":path", "/" + method.getFullMethodName()),
                List.of("content-type", "application/grpc"),
                List.of("te", "trailers"))) {
            block.write(0); // An HPACK literal without indexing.
            for (String text : field) {
                block.write(text.length());
                block.writeBytes(text.getBytes(US_ASCII));
            }
        }
        streamId += 2;
        sendBytes(encodeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, block.toByteArray()));
    }

    /** Sends the first {@code sentBytes} of a message of {@code declaredBytes} on the latest call. */
    void sendPartialRequest(int declaredBytes, int sentBytes) throws IOException {
        sendData(ByteBuffer.allocate(5).putInt(1, declaredBytes).array());
        for (int offset = 0; offset < sentBytes; offset += MAX_FRAME_BYTES) {
            sendData(new byte[Math.min(MAX_FRAME_BYTES, sentBytes - offset)]);
        }
    }

    /** Sends {@code request} on the latest call, and half-closes it. */
    void sendLastRequest(byte[] request) throws IOException {
        sendPartialRequest(request.length, 0);
        sendBytes(encodeFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, request));
    }

    /** A {@code targetStreamId} of 0 selects the window of the connection. */
    void increaseWindow(int targetStreamId, int bytes) throws IOException {
        sendBytes(encodeFrame(
                Http2FrameTypes.WINDOW_UPDATE,
                0,
                targetStreamId,
                ByteBuffer.allocate(4).putInt(bytes).array()));
    }

    /**
     * Sends one frame of at most {@code maxBytes} on the connection's only call, as far as flow control allows, and returns its
     * size. Throws if the node resets a call that has bytes to send.
     */
    int sendWithinWindow(int maxBytes) throws IOException {
        while (maxBytes > 0 && socket.getInputStream().available() > 0) {
            ByteBuffer header = ByteBuffer.wrap(socket.getInputStream().readNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH));
            applyFrame(header, ByteBuffer.wrap(socket.getInputStream().readNBytes(getPayloadBytes(header))));
        }
        int sizeBytes =
                Math.clamp(Math.min(streamWindowBytes, connectionWindowBytes), 0, Math.min(maxBytes, MAX_FRAME_BYTES));
        if (sizeBytes > 0) {
            sendData(new byte[sizeBytes]);
        }
        return sizeBytes;
    }

    private void applyFrame(ByteBuffer header, ByteBuffer payload) throws IOException {
        byte type = header.get(3);
        if (type == Http2FrameTypes.RST_STREAM) {
            throw new IOException("the node has reset the call");
        } else if (type == Http2FrameTypes.WINDOW_UPDATE && header.getInt(5) == 0) {
            connectionWindowBytes += payload.getInt();
        } else if (type == Http2FrameTypes.WINDOW_UPDATE) {
            streamWindowBytes += payload.getInt();
        }
        while (type == Http2FrameTypes.SETTINGS && payload.hasRemaining()) {
            boolean isWindow = payload.getChar() == Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE;
            int value = payload.getInt();
            streamWindowBytes += isWindow ? value - Http2CodecUtil.DEFAULT_WINDOW_SIZE : 0;
        }
    }

    /** Discards frames until DATA frames have carried at least {@code dataBytes}. */
    void skipData(int dataBytes) throws IOException {
        for (int skippedBytes = 0; skippedBytes < dataBytes; ) {
            ByteBuffer header = skipFrame();
            skippedBytes += header.get(3) == Http2FrameTypes.DATA ? getPayloadBytes(header) : 0;
        }
    }

    /** Discards the frames that have arrived, and returns how many had {@code type}. */
    int countReceivedFrames(byte type) throws IOException {
        int frameCount = 0;
        while (socket.getInputStream().available() > 0) {
            frameCount += skipFrame().get(3) == type ? 1 : 0;
        }
        return frameCount;
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    /** Returns the header of the frame. */
    private ByteBuffer skipFrame() throws IOException {
        ByteBuffer header = ByteBuffer.wrap(socket.getInputStream().readNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH));
        socket.getInputStream().skipNBytes(getPayloadBytes(header));
        return header;
    }

    private static int getPayloadBytes(ByteBuffer header) {
        return header.getInt(0) >>> Byte.SIZE;
    }

    void sendData(byte[] payload) throws IOException {
        streamWindowBytes -= payload.length;
        connectionWindowBytes -= payload.length;
        sendBytes(encodeFrame(Http2FrameTypes.DATA, 0, streamId, payload));
    }
}
