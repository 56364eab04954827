package carpool.link.security;

import carpool.link.Threads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/**
 * Wraps a library's server socket, so that {@link #accept} returns only connections that have
 * passed a {@link SocketGate}. It has no timeout.
 */
public final class GatedServerSocket extends ServerSocket {
  private static final long RETRY_NANOS = 100_000_000;

  private final ServerSocket listener;
  private final SocketGate gate;
  private final Queue<Socket> authenticated = new ArrayDeque<>();
  private boolean isAccepting;

  public GatedServerSocket(ServerSocket listener, SocketGate.Handshake handshake)
      throws IOException {
    this.listener = listener;
    gate = new SocketGate(handshake);
  }

  @Override
  public synchronized Socket accept() throws IOException {
    if (!isAccepting) {
      isAccepting = true;
      Threads.start("accept-" + getLocalPort(), this::acceptAll);
    }
    while (authenticated.isEmpty()) {
      if (isClosed()) {
        throw new SocketException("Socket is closed");
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return authenticated.remove();
  }

  @Override
  public synchronized void close() throws IOException {
    notifyAll();
    authenticated.forEach(SocketGate::close);
    authenticated.clear();
    listener.close();
    super.close();
  }

  @Override
  public void bind(SocketAddress address, int backlog) throws IOException {
    listener.bind(address, backlog);
  }

  @Override
  public void setReuseAddress(boolean on) throws SocketException {
    listener.setReuseAddress(on);
  }

  @Override
  public boolean isBound() {
    return listener.isBound();
  }

  @Override
  public InetAddress getInetAddress() {
    return listener.getInetAddress();
  }

  @Override
  public int getLocalPort() {
    return listener.getLocalPort();
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        gate.admit(listener.accept(), this::enqueue);
      } catch (IOException e) {
        // Either it was closed, or the process has no file descriptor left just now.
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  private synchronized void enqueue(Socket socket) {
    if (isClosed()) {
      SocketGate.close(socket);
    } else {
      authenticated.add(socket);
      notifyAll();
    }
  }
}
