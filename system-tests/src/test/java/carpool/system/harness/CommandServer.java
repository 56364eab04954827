package carpool.system.harness;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs one command of Carpool's after another, in a JVM that has the command line's classes. See
 * {@link WarmJvm}, which starts it.
 *
 * <p>A command may leave things for the end of its process to clear up, such as a lock or a session
 * of ZooKeeper's. So after each command its shutdown hooks run, and if a thread, a child, a socket
 * or a file of its own is still there, this JVM exits with the command's status.
 */
final class CommandServer {
  private static final long CLOSING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Libraries' own threads, which only serve others' work, sockets and memory. */
  private static final Pattern SERVING_THREAD =
      Pattern.compile(
          "(ForkJoinPool|CompletableFutureDelay|JNA Cleaner|calls-io|globalEventExecutor"
              + "|.*EventLoopGroup).*");

  /** Code, sources of randomness, and what an idle pool of threads waits on. */
  private static final Pattern LASTING_FILE =
      Pattern.compile(".*/lib/.*\\.jar|/dev/u?random|anon_inode:.*|/proc/\\d+/fd");

  private CommandServer() {}

  /** The argument is the Unix socket on which commands arrive. A reply is one byte: the status. */
  public static void main(String[] arguments) throws Exception {
    Method execute = Class.forName("carpool.cli.Main").getMethod("execute", String[].class);
    SocketChannel test = SocketChannel.open(UnixDomainSocketAddress.of(arguments[0]));
    var requests = new DataInputStream(Channels.newInputStream(test));
    // The first socket that is closed makes the JDK open one that it keeps.
    DatagramChannel.open().close();
    Set<String> own = resources();
    int status = 1;
    try {
      while (true) {
        String[] command = read(requests);
        status = (int) execute.invoke(null, (Object) command);
        runShutdownHooks();
        Set<String> left = leftBehind(own);
        if (!left.isEmpty()) {
          Files.writeString(Path.of(arguments[0]).resolveSibling(WarmJvm.LEFT), left.toString());
          break;
        }
        test.write(ByteBuffer.wrap(new byte[] {(byte) status}));
      }
    } catch (EOFException testHasEnded) {
      // Nobody reads the status.
    } catch (Exception e) {
      e.printStackTrace();
      status = 1;
    }
    System.exit(status);
  }

  private static String[] read(DataInputStream requests) throws IOException {
    String[] words = new String[requests.readInt()];
    for (int i = 0; i < words.length; i++) {
      words[i] = new String(requests.readNBytes(requests.readInt()), StandardCharsets.UTF_8);
    }
    return words;
  }

  /** Runs them side by side, as the JVM does. */
  private static void runShutdownHooks() throws ReflectiveOperationException, InterruptedException {
    Class<?> registry = Class.forName("java.lang.ApplicationShutdownHooks");
    Field field = registry.getDeclaredField("hooks");
    field.setAccessible(true);
    List<Thread> hooks = new ArrayList<>();
    synchronized (registry) {
      ((Map<?, ?>) field.get(null)).keySet().forEach(hook -> hooks.add((Thread) hook));
    }
    hooks.forEach(Runtime.getRuntime()::removeShutdownHook);
    hooks.forEach(Thread::start);
    for (Thread hook : hooks) {
      hook.join();
    }
  }

  /** Sockets and threads may take a moment to end after they were closed. */
  private static Set<String> leftBehind(Set<String> own) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Set<String> left = resources();
      left.removeAll(own);
      if (left.isEmpty() || System.nanoTime() - startNanos > CLOSING_NANOS) {
        return left;
      }
      Thread.sleep(10);
    }
  }

  private static Set<String> resources() throws IOException {
    Set<String> all = new HashSet<>();
    Thread.getAllStackTraces()
        .forEach(
            (thread, stack) -> {
              if (!SERVING_THREAD.matcher(thread.getName()).matches() && !isSpare(stack)) {
                all.add("thread " + thread.getName());
              }
            });
    ProcessHandle.current().children().forEach(child -> all.add("process " + child.pid()));
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      descriptors
          .flatMap(CommandServer::target)
          .filter(file -> !LASTING_FILE.matcher(file).matches())
          .forEach(all::add);
    }
    return all;
  }

  /** Whether a pool's thread waits for work that only another thread can give it. */
  private static boolean isSpare(StackTraceElement[] stack) {
    String calls = Arrays.toString(stack);
    return calls.contains("ThreadPoolExecutor.getTask") && !calls.contains("DelayedWorkQueue");
  }

  private static Stream<String> target(Path descriptor) {
    try {
      return Stream.of(Files.readSymbolicLink(descriptor).toString());
    } catch (IOException closed) {
      return Stream.empty();
    }
  }
}
