package carpool.spark.columnar;

/** The codecs of one encoder or decoder. Its columns share them, and so their scratch space. */
final class Codecs implements AutoCloseable {
  final ByteCodec runs = new ByteCodec();
  final IntegerCodec integers = new IntegerCodec(runs);
  final DoubleCodec doubles = new DoubleCodec(integers);
  final StringCodec strings = new StringCodec(runs, integers);

  @Override
  public void close() {
    runs.close();
  }
}
