package io.surety.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards a loopback port, until it is frozen as a paused node is or closed as a killed one is. */
final class Relay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile boolean frozen;
    private volatile int targetPort;

    Relay(int firstTargetPort) throws IOException {
        targetPort = firstTargetPort;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    forward(listener.accept());
                }
            } catch (IOException _) {
                // Closed.
            }
        });
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    void freeze() {
        frozen = true;
    }

    /** Gives this address to the node behind another relay. */
    synchronized void passTo(Relay other) throws IOException {
        targetPort = other.targetPort;
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private synchronized void forward(Socket near) throws IOException {
        Socket far = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        sockets.addAll(List.of(near, far));
        Thread.startVirtualThread(() -> copy(near, far));
        Thread.startVirtualThread(() -> copy(far, near));
    }

    private void copy(Socket from, Socket to) {
        byte[] buffer = new byte[1 << 16];
        try (from;
                to) {
            to.setTcpNoDelay(true);
            for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
                while (frozen && !listener.isClosed()) {
                    Thread.sleep(10);
                }
                to.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException | InterruptedException _) {
            // Either end has gone, and both are now closed.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
