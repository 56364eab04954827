package carpool.cli.job;

import carpool.link.tunnel.GrpcEntrance;
import carpool.link.tunnel.Tunnel;
import carpool.metadata.Pool;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.SparkSettings;
import carpool.metadata.membership.ConnectPorts;
import carpool.metadata.membership.DriverAddress;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** A local address that leads to one of the pool's Spark Connect servers, wherever that moves. */
public final class ConnectSession implements Closeable {
  public static final String JOB = ConnectPorts.SHARED_SERVER;

  private static final long KNOCK_MILLIS = 1500;

  /** A server may answer others and fail again between two of our knocks. */
  private static final int MAX_STARTS_WITHOUT_AN_ANSWER = 3;

  /** A server ends once nobody has knocked for 15 s, and another may then take its address. */
  private static final long TRUSTED_MILLIS = 10_000;

  /** The server that a command wants. */
  public interface Wish {
    /** Submits its job. */
    void start() throws IOException, InterruptedException;

    /**
     * @throws UserError unless that server has all the command's options
     */
    void requireMetBy(JobRecord running) throws IOException;
  }

  private final Pool pool;
  private final GrpcEntrance entrance;

  private static final SocketAddress REFUSING = new InetSocketAddress(0);

  private volatile SocketAddress exit = REFUSING;

  /** When the exit last led to a server that has been checked. This clock runs on in a sleep. */
  private volatile long trustedAtMillis;

  /** The latest server that has been checked. All that this command serves are alike. */
  private JobRecord served;

  /** Whether another command chose their options. */
  private boolean hasJoined;

  /** How often a server that has failed may be started again. It is 0 until one has answered. */
  private int restartsLeft;

  public ConnectSession(Pool pool, SocketAddress listen) throws IOException {
    this.pool = pool;
    entrance = new GrpcEntrance(pool.secret(), listen, () -> isTrusted() ? exit : REFUSING);
  }

  /**
   * Keeps knocking at the server, which ends when nobody does. If it has ended so, as when this
   * machine slept, another is started. So is one after a server that had been serving has failed,
   * for one user's query may have been the cause.
   *
   * @param name that of the server's job
   * @param onReady is given the token, once a server has answered
   * @throws UserError when the server was cancelled, cannot be started, or has been replaced by one
   *     with other options
   */
  public void serve(String name, Wish wish, Consumer<String> onReady)
      throws IOException, InterruptedException {
    hasJoined = pool.journal().job(name).filter(job -> !job.state().finished()).isPresent();
    if (!hasJoined) {
      wish.start();
    }
    for (boolean wasReady = false; ; Thread.sleep(KNOCK_MILLIS)) {
      try {
        follow(name, wish);
      } catch (UnavailableException e) {
        // The server may well be where it was, and will end unless we knock.
      }
      if (!Tunnel.knock(pool.secret(), exit)) {
        // A client that was cut off asks again for what it lacks, or is told that its session is
        // gone.
        entrance.hangUp();
        continue;
      }
      if (isTrusted()) {
        trustedAtMillis = System.currentTimeMillis();
      }
      restartsLeft = MAX_STARTS_WITHOUT_AN_ANSWER;
      if (!wasReady) {
        wasReady = true;
        onReady.accept(entrance.token());
      }
    }
  }

  private boolean isTrusted() {
    return Math.abs(System.currentTimeMillis() - trustedAtMillis) < TRUSTED_MILLIS;
  }

  private void follow(String name, Wish wish) throws IOException, InterruptedException {
    long askedAtMillis = System.currentTimeMillis();
    JobRecord job = pool.journal().job(name).orElseThrow();
    if (!job.state().finished()) {
      check(job, wish);
      trustedAtMillis = askedAtMillis;
    }
    if (job.state() == JobRecord.State.COMPLETE) {
      startAgain(job, wish);
    } else if (job.state() == JobRecord.State.FAILED && restartsLeft > 0) {
      System.err.println("The Spark Connect server is started again, after this: " + job.error());
      startAgain(job, wish);
      restartsLeft--;
    } else if (job.state().finished()) {
      throw new UserError("the Spark Connect server has ended: " + job.error());
    } else if (job.program().runningAt() != null) {
      addressOn(job.program().runningAt())
          .flatMap(usual -> withItsOwnPort(usual, job))
          .filter(address -> !address.equals(exit))
          .ifPresent(
              moved -> {
                exit = moved;
                entrance.hangUp();
              });
    }
  }

  /** Its notebooks cannot tell that they have reached another server, so that must be alike. */
  private void check(JobRecord running, Wish wish) throws IOException {
    if (served != null && served.night().equals(running.night())) {
      return;
    }
    wish.requireMetBy(running);
    if (served != null && !isLikeServed(running)) {
      throw new UserError(
          "the notebook server %s has been started again with other options than it had. Start your own with --name, or run this command again to accept them."
              .formatted(running.job().name()));
    }
    served = running;
  }

  private boolean isLikeServed(JobRecord other) {
    return ApplicationSpec.isServer(other.job())
        && ApplicationSpec.programDigest(other.job())
            .equals(ApplicationSpec.programDigest(served.job()))
        && ApplicationSpec.of(other.job())
            .python()
            .equals(ApplicationSpec.of(served.job()).python());
  }

  /** A command that has only joined a server may lack options that the others count on. */
  private void startAgain(JobRecord ended, Wish wish) throws IOException, InterruptedException {
    Optional<Night> earlier = pool.journal().night(ended.night());
    if (!hasJoined || served == null || earlier.isEmpty() || !isLikeServed(ended)) {
      wish.start();
      return;
    }
    Night night =
        earlier
            .get()
            .withJobs(List.of(ended.job()))
            .submittedAgain(UUID.randomUUID().toString(), System.currentTimeMillis());
    Subscription claim = pool.journal().claim(night.id());
    if (!pool.journal().submit(night, null, false, RestartOptions.NONE)) {
      claim.close(); // Another command was quicker.
    }
  }

  /** Every notebook has the permissions of the server that it reaches. */
  public static void requireSamePrincipal(Job wanted, Job running) {
    String principal = running.settings().get(SparkSettings.PRINCIPAL);
    if (!Objects.equals(principal, wanted.settings().get(SparkSettings.PRINCIPAL))) {
      throw new UserError(
          "the pool's notebook server is running %s, and serves nobody else. Start your own with --name, or end it for everyone with `carpool cancel %s`."
              .formatted(
                  principal == null ? "without Kerberos" : "as " + principal, running.name()));
    }
  }

  private Optional<InetSocketAddress> withItsOwnPort(InetSocketAddress usual, JobRecord server) {
    return server.job().name().equals(JOB)
        ? Optional.of(usual)
        : new ConnectPorts(pool.documents())
            .of(server.job().name(), server.program().tryId())
            .map(port -> new InetSocketAddress(usual.getAddress(), port));
  }

  private Optional<InetSocketAddress> addressOn(ProgramState.Site site) {
    return pool.spec().has(site.node())
        ? Optional.of(DriverAddress.connectAddress(pool.spec().node(site.node())))
        : pool.membership().driver(site.pod()).map(it -> DriverAddress.connectAddress(it.url()));
  }

  @Override
  public void close() {
    entrance.close();
  }
}
