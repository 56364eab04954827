package carpool.system.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.metrics2.lib.MutableCounterLong;

/** A real name node and its data nodes, in this JVM. */
public final class Hdfs implements AutoCloseable {
  private final MiniDFSCluster cluster;

  public Hdfs(FileTree folder) throws IOException {
    this(folder, 1);
  }

  public Hdfs(FileTree folder, int dataNodes) throws IOException {
    var settings = new Configuration();
    settings.setInt("dfs.blocksize", 1 << 20);
    cluster =
        new MiniDFSCluster.Builder(settings, folder.root().toFile())
            .numDataNodes(dataNodes)
            .build();
  }

  /** Such as {@code localhost:8020}. */
  public String address() {
    return "localhost:" + cluster.getNameNodePort();
  }

  /** That of WebHDFS. */
  public String webAddress() {
    return "localhost:" + cluster.getNameNode().getHttpAddress().getPort();
  }

  public FileSystem files() throws IOException {
    return cluster.getFileSystem();
  }

  /** Returns once the name node counts one of the data nodes as dead. */
  public void stopDataNode() throws IOException {
    var id = cluster.getDataNodes().get(0).getDatanodeId();
    cluster.stopDataNode(0);
    cluster.setDataNodeDead(id);
  }

  /** How many times the data node has synced a block to its disk. */
  public long syncs() {
    return Unchecked.call(
        () -> {
          var metrics = cluster.getDataNodes().get(0).getMetrics();
          var counter = metrics.getClass().getDeclaredField("fsyncCount");
          counter.setAccessible(true);
          return ((MutableCounterLong) counter.get(metrics)).value();
        });
  }

  public long blocksIn(String folder) throws IOException {
    long blocks = 0;
    for (var all = files().listFiles(new Path(folder), true); all.hasNext(); ) {
      blocks += all.next().getBlockLocations().length;
    }
    return blocks;
  }

  public void put(java.nio.file.Path local, String path) throws IOException {
    files().copyFromLocalFile(new Path(local.toUri()), new Path(path));
  }

  public List<String> names(String folder) throws IOException {
    return Arrays.stream(files().listStatus(new Path(folder)))
        .map(entry -> entry.getPath().getName())
        .toList();
  }

  /** Copies a folder's part files here. */
  public FileTree parts(String folder, FileTree into) throws IOException {
    Files.createDirectories(into.root());
    for (String name : names(folder)) {
      if (name.startsWith("part-")) {
        try (var in = files().open(new Path(folder, name))) {
          Files.copy(in, into.root().resolve(name));
        }
      }
    }
    return into;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
