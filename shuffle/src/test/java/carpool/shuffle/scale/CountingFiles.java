package carpool.shuffle.scale;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A file system for hundreds of gigabytes that are nearly all zeros. It keeps every byte that is
 * not, and tells a {@link DiskModel} of each read and write. Jimfs keeps the names. It supports
 * only what the shuffle uses, from one thread.
 */
public final class CountingFiles extends FileSystemProvider {
  private record File(long number, String kind, SparseFile bytes) {}

  private interface Wrapped extends Path {
    Path inner();
  }

  private final Path root = Jimfs.newFileSystem(Configuration.unix()).getPath("/");
  private final FileSystem fileSystem = new Names();
  private final Map<Path, File> files = new HashMap<>();
  private final DiskModel disk;
  private long created;
  private int open;
  private int maxOpen;

  public CountingFiles(DiskModel disk) {
    this.disk = disk;
  }

  public Path root() {
    return wrap(root);
  }

  /** The most files that were open at once. */
  public int maxOpen() {
    return maxOpen;
  }

  private Path wrap(Path inner) {
    int hash = inner.hashCode();
    String text = inner.toString();
    return (Path)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Wrapped.class},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "inner" -> inner;
                  case "getFileSystem" -> fileSystem;
                  case "hashCode" -> hash;
                  case "toString" -> text;
                  case "equals" -> text.equals(String.valueOf(arguments[0]));
                  case "compareTo" -> inner.compareTo(unwrap((Path) arguments[0]));
                  default -> {
                    Object result = method.invoke(inner, arguments);
                    yield result instanceof Path path ? wrap(path) : result;
                  }
                });
  }

  private static Path unwrap(Path path) {
    return ((Wrapped) path).inner();
  }

  private static String kindOf(String name) {
    return name.matches("[0-9a-f]+") ? "map outputs" : name.replaceAll(".*\\.", "");
  }

  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    Files.newByteChannel(unwrap(path), options).close();
    File file =
        files.computeIfAbsent(
            unwrap(path),
            key -> new File(++created, kindOf(key.getFileName().toString()), new SparseFile()));
    maxOpen = Math.max(maxOpen, ++open);
    return new Channel(file, options.contains(StandardOpenOption.APPEND) ? file.bytes.size() : 0);
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options);
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path folder, DirectoryStream.Filter<? super Path> filter) throws IOException {
    DirectoryStream<Path> inner = Files.newDirectoryStream(unwrap(folder));
    List<Path> entries = new ArrayList<>();
    inner.forEach(entry -> entries.add(wrap(entry)));
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return entries.iterator();
      }

      @Override
      public void close() throws IOException {
        inner.close();
      }
    };
  }

  @Override
  public void createDirectory(Path folder, FileAttribute<?>... attributes) throws IOException {
    Files.createDirectory(unwrap(folder));
  }

  @Override
  public void delete(Path path) throws IOException {
    Files.delete(unwrap(path));
    Optional.ofNullable(files.remove(unwrap(path))).ifPresent(file -> disk.delete(file.number));
  }

  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    Files.move(unwrap(source), unwrap(target), options);
    files.put(unwrap(target), files.remove(unwrap(source)));
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    root.getFileSystem().provider().checkAccess(unwrap(path), modes);
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    A inner = Files.readAttributes(unwrap(path), type, options);
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) ->
                method.getName().equals("size")
                    ? (Object) files.get(unwrap(path)).bytes.size()
                    : method.invoke(inner, arguments)));
  }

  private final class Channel extends FileChannel {
    private final File file;
    private long position;

    Channel(File file, long position) {
      this.file = file;
      this.position = position;
    }

    @Override
    public int read(ByteBuffer target, long at) {
      int count = (int) Math.min(target.remaining(), size() - at);
      if (count <= 0) {
        return -1;
      }
      int offset = target.arrayOffset() + target.position();
      Arrays.fill(target.array(), offset, offset + count, (byte) 0);
      file.bytes.xorInto(at, target.array(), offset, count);
      target.position(target.position() + count);
      disk.access(file.number, file.kind, at, count, false);
      return count;
    }

    @Override
    public int write(ByteBuffer source, long at) {
      int count = source.remaining();
      file.bytes.write(at, source.array(), source.arrayOffset() + source.position(), count);
      source.position(source.limit());
      disk.access(file.number, file.kind, at, count, true);
      return count;
    }

    @Override
    public int write(ByteBuffer source) {
      int count = write(source, position);
      position += count;
      return count;
    }

    @Override
    public long size() {
      return file.bytes.size();
    }

    @Override
    protected void implCloseChannel() {
      open--;
    }

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long to) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void force(boolean metadata) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long at, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long at, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long at, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long at, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long at, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }
  }

  private final class Names extends FileSystem {
    @Override
    public FileSystemProvider provider() {
      return CountingFiles.this;
    }

    @Override
    public void close() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isOpen() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isReadOnly() {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getSeparator() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Iterable<Path> getRootDirectories() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Iterable<FileStore> getFileStores() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Set<String> supportedFileAttributeViews() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(String first, String... more) {
      throw new UnsupportedOperationException();
    }

    @Override
    public PathMatcher getPathMatcher(String pattern) {
      throw new UnsupportedOperationException();
    }

    @Override
    public UserPrincipalLookupService getUserPrincipalLookupService() {
      throw new UnsupportedOperationException();
    }

    @Override
    public WatchService newWatchService() {
      throw new UnsupportedOperationException();
    }
  }

  @Override
  public String getScheme() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path getPath(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void copy(Path source, Path target, CopyOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isSameFile(Path one, Path other) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isHidden(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileStore getFileStore(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
    throw new UnsupportedOperationException();
  }
}
