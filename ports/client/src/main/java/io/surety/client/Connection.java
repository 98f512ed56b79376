package io.surety.client;

import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** One socket, with a thread for each direction, so that nobody else ever waits for it. */
final class Connection implements Host.Wire {
    private final Socket socket = new Socket();
    // Bounded by the writers' pending bytes, and by the link closing a connection that stays silent.
    private final BlockingQueue<Frame> outbox = new LinkedBlockingQueue<>();
    private final InetSocketAddress address;
    private final Credentials credentials;
    private final Consumer<Frame> onFrame;
    private final Consumer<String> onBroken;
    private final Thread writer;

    /** The callbacks run on the connection's threads, and may still run after {@link #close}. */
    Connection(
            InetSocketAddress unresolved, Credentials credentials, Consumer<Frame> onFrame, Consumer<String> onBroken) {
        this.address = unresolved;
        this.credentials = credentials;
        this.onFrame = onFrame;
        this.onBroken = onBroken;
        writer = Thread.ofPlatform().daemon().name("surety-client-out").start(this::connectAndWrite);
    }

    @Override
    public void send(Frame frame) {
        outbox.add(frame);
    }

    @Override
    public void close() {
        writer.interrupt();
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void connectAndWrite() {
        try {
            socket.setTcpNoDelay(true);
            // Closing discards what is unsent: it has gone to another node by then.
            socket.setSoLinger(true, 0);
            socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()));
            Socket stream =
                    credentials.tls().isPresent() ? secure(credentials.tls().get()) : socket;
            Thread.ofPlatform().daemon().name("surety-client-in").start(() -> read(stream));
            OutputStream out = new BufferedOutputStream(stream.getOutputStream(), 1 << 16);
            while (true) {
                out.write(outbox.take().encode());
                if (outbox.isEmpty()) {
                    out.flush();
                }
            }
        } catch (IOException | InterruptedException e) {
            onBroken.accept(e.toString());
        }
    }

    /** Only the socket beneath is ever closed: closing this one could wait for a node that does not read. */
    private Socket secure(SSLContext tls) throws IOException {
        SSLSocket secured = (SSLSocket)
                tls.getSocketFactory().createSocket(socket, address.getHostString(), address.getPort(), true);
        SSLParameters parameters = secured.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        secured.setSSLParameters(parameters);
        secured.getOutputStream().write(new Frame(Frame.NO_REQUEST, new Message.Hello(credentials.token())).encode());
        return secured;
    }

    private void read(Socket stream) {
        try {
            DataInputStream in = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
            while (true) {
                byte[] bytes = new byte[Frame.checkLength(in.readInt())];
                in.readFully(bytes);
                onFrame.accept(Frame.decode(bytes));
            }
        } catch (EOFException e) {
            onBroken.accept("it closed the connection; is this its ingest port, and does it want credentials?");
        } catch (IOException | MalformedBytesException e) {
            onBroken.accept(e.toString());
        }
    }
}
