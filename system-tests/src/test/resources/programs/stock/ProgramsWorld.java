import com.esotericsoftware.kryo.Kryo;
import java.io.*;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.*;
import java.time.DayOfWeek;
import java.time.format.DateTimeFormatter;
import java.util.*;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.*;
import java.util.stream.IntStream;
import org.apache.spark.*;
import org.apache.spark.api.java.*;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.scheduler.*;
import org.apache.spark.serializer.*;
import org.apache.spark.sql.*;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.TaskCompletionListener;
import org.apache.spark.util.TaskFailureListener;
import scala.Tuple2;

/** Tasks see the program's settings, and its objects arrive whole, with either serializer. */
public class ProgramsWorld {
  /** As from a library. Kryo writes its fields, and Java's serialisation does not. */
  public static class Item {
    int grams;
  }

  public static class Parcel extends Item implements Serializable {
    transient int cents;

    Parcel(int weight) {
      grams = weight;
      cents = 2 * weight;
    }

    Parcel plus(Parcel other) {
      return new Parcel(grams + other.grams);
    }

    @Override
    public int hashCode() {
      return grams;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Parcel parcel && parcel.grams == grams;
    }
  }

  /** It is not serialisable, is among its own neighbours, and has keys that would lose fields. */
  public static class Depot {
    final List<Depot> neighbours = new ArrayList<>(List.of(this));
    final Map<Parcel, Optional<Shelf>> shelves = new HashMap<>();
  }

  record Shelf(int number) {}

  /** It makes on first use a thing that cannot be copied. */
  static class Label implements Serializable {
    transient DateTimeFormatter format;
    transient int day = 3;

    String text() {
      if (format == null) {
        format = DateTimeFormatter.ofPattern("EEE", Locale.ROOT);
      }
      return format.format(DayOfWeek.of(day));
    }
  }

  /** It makes such a thing again when it is read. */
  static class Scanner implements Serializable {
    transient Matcher digits = Pattern.compile("[0-9]").matcher("");

    private void readObject(ObjectInputStream in) {
      digits = new Scanner().digits;
    }
  }

  /** A library's hash table, which finds its members' slots again when it is read. */
  static class Rack extends AbstractSet<Object> implements Serializable {
    transient Object[] slots = new Object[1009];

    @Override
    public boolean add(Object member) {
      slots[member.hashCode() % slots.length] = member;
      return true;
    }

    @Override
    public boolean contains(Object member) {
      return slots[member.hashCode() % slots.length] == member;
    }

    @Override
    public Iterator<Object> iterator() {
      return Arrays.stream(slots).filter(Objects::nonNull).iterator();
    }

    @Override
    public int size() {
      return (int) Arrays.stream(slots).filter(Objects::nonNull).count();
    }

    private void writeObject(ObjectOutputStream out) throws IOException {
      out.writeObject(new ArrayList<>(this));
    }

    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
      slots = new Object[1009];
      addAll((List<?>) in.readObject());
    }
  }

  interface Named {
    String name();
  }

  static class Unit {
    static final Unit GRAM = new Unit();
  }

  static class Scale {
    int checks;
  }

  static class Scales {
    static final Scale DOCK = new Scale();
    static final List<Scale> SPARE = List.of(new Scale(), new Scale());
  }

  static class Crate {
    final List<Scale> scales = List.of(Scales.DOCK, Scales.SPARE.get(1));
    final String state = "sealed";
    final Label label = new Label();
    final Scanner scanner = new Scanner();
    final Rack rack = new Rack();
    final Unit unit = Unit.GRAM;
    final Charset charset = StandardCharsets.UTF_16;
    final Object owner =
        Proxy.newProxyInstance(
            Named.class.getClassLoader(),
            new Class<?>[] {Named.class},
            (InvocationHandler & Serializable) (proxy, method, arguments) -> "larkspur");

    Crate() {
      label.text();
      rack.add(new Item());
    }

    String describe() {
      return List.of(
              label.text(),
              scanner.digits.reset("7").matches(),
              rack.containsAll(List.copyOf(rack)),
              unit == Unit.GRAM,
              scales.get(0) == Scales.DOCK && scales.get(1) == Scales.SPARE.get(1),
              state == "sealed",
              charset,
              ((Named) owner).name())
          .toString();
    }
  }

  /** Only the registrator's serializer keeps its value. */
  public static class Seal {
    transient int number;
  }

  public static class Registrator implements KryoRegistrator {
    @Override
    public void registerClasses(Kryo kryo) {
      kryo.register(
          Seal.class,
          new com.esotericsoftware.kryo.Serializer<Seal>() {
            public void write(Kryo k, com.esotericsoftware.kryo.io.Output out, Seal seal) {
              out.writeInt(seal.number);
            }

            public Seal read(Kryo k, com.esotericsoftware.kryo.io.Input in, Class<Seal> kind) {
              return seal(in.readInt());
            }
          });
    }
  }

  enum Mode {
    ROAD,
    RAIL,
    AIR {}
  }

  record Lane(int depot, Mode mode, DayOfWeek day) implements Serializable {}

  public static void main(String[] arguments) throws Exception {
    try (var context = new JavaSparkContext(conf("5"))) {
      var numbers = context.parallelize(IntStream.range(0, 60).boxed().toList(), 6);
      settings(context);
      caches(numbers);
      nestedBroadcast(context);
      keys(numbers);
      listeners(numbers, arguments[0]);
      futures(numbers, arguments[0]);
      metrics(context, arguments[0]);
    }
    SparkConf kryo =
        conf("7")
            .set("spark.serializer", KryoSerializer.class.getName())
            .set("spark.kryo.registrator", Registrator.class.getName());
    try (var context = new JavaSparkContext(kryo)) {
      settings(context);
      nestedBroadcast(context);
      kryo(context);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(ProgramsWorld::lastWords));
  }

  /** A listener hears of each task once, with the rows that it has read and written. */
  static void metrics(JavaSparkContext context, String folder) throws Exception {
    var spark = SparkSession.builder().getOrCreate();
    long[] totals = new long[3];
    context.sc().listenerBus().waitUntilEmpty();
    context
        .sc()
        .addSparkListener(
            new SparkListener() {
              public void onTaskEnd(SparkListenerTaskEnd end) {
                totals[0] += end.taskMetrics().inputMetrics().recordsRead();
                totals[1] += end.taskMetrics().outputMetrics().recordsWritten();
              }

              public void onStageCompleted(SparkListenerStageCompleted end) {
                totals[2] += end.stageInfo().taskMetrics().inputMetrics().recordsRead();
              }
            });
    String lines = folder + "/lines";
    List<Runnable> steps =
        List.of(
            () -> spark.range(0, 100, 1, 4).selectExpr("string(id)").write().text(lines),
            () -> spark.read().text(lines).distinct().collectAsList(),
            () -> context.textFile(lines, 4).distinct(2).saveAsTextFile(folder + "/distinct"));
    context.setJobGroup("metrics", "");
    for (Runnable step : steps) {
      step.run();
      context.sc().listenerBus().waitUntilEmpty();
      System.out.println(Arrays.toString(totals));
    }
    var tracker = context.statusTracker();
    int job = Arrays.stream(tracker.getJobIdsForGroup("metrics")).max().getAsInt();
    for (int stage : Arrays.stream(tracker.getJobInfo(job).stageIds()).sorted().toArray()) {
      System.out.println(tracker.getStageInfo(stage).numCompletedTasks());
    }
  }

  static SparkConf conf(String rate) {
    return new SparkConf().set("spark.larkspur.rate", rate).set("spark.hadoop.larkspur.zone", rate);
  }

  static String seenSettings() {
    SparkConf conf = SparkEnv.get().conf();
    String zone = SparkHadoopUtil.get().newConfiguration(conf).get("larkspur.zone");
    return List.of(conf.get("spark.larkspur.rate", "1"), conf.get("spark.larkspur.depot", ""))
        + zone;
  }

  static void settings(JavaSparkContext context) {
    Function<Integer, String> seen =
        n -> seenSettings() + CompletableFuture.supplyAsync(ProgramsWorld::seenSettings).join();
    var once = context.parallelize(new ArrayList<>(List.of(0)), 1);
    System.out.println(once.map(seen).union(once.map(n -> seenSettings()).pipe("cat")).collect());
  }

  static void caches(JavaRDD<Integer> numbers) {
    for (var level : List.of(StorageLevel.MEMORY_ONLY(), StorageLevel.MEMORY_ONLY_SER())) {
      var parcels = numbers.map(Parcel::new).persist(level);
      parcels.count();
      System.out.println(parcels.map(it -> it.grams + 1000L * it.cents).reduce(Long::sum));
    }
    var depots =
        numbers.map(
            n -> {
              Depot depot = new Depot();
              depot.shelves.put(new Parcel(n), Optional.of(new Shelf(n)));
              depot.shelves.put(new Parcel(100), Optional.of(new Shelf(1)));
              return depot;
            });
    System.out.println(
        depots
            .cache()
            .filter(depot -> depot.neighbours.get(0) == depot)
            .map(depot -> depot.shelves.get(new Parcel(100)).get().number() + depot.shelves.size())
            .reduce(Integer::sum));
    System.out.println(numbers.map(n -> new Crate()).cache().map(Crate::describe).countByValue());
  }

  static void nestedBroadcast(JavaSparkContext context) {
    Broadcast<String> inner = context.broadcast("inner");
    var outer = context.broadcast(new ArrayList<>(List.of(inner)));
    var holders = context.parallelize(new ArrayList<>(List.of(inner)), 1);
    System.out.println(holders.map(it -> it.value() + outer.value().get(0).value()).collect());
    heldBroadcast(context);
  }

  static class Fee implements Serializable {
    Broadcast<Integer> rate;

    Fee(Broadcast<Integer> rate) {
      this.rate = rate;
    }
  }

  static void heldBroadcast(JavaSparkContext context) {
    Broadcast<Integer> rate = context.broadcast(7);
    Broadcast<Integer> other = context.broadcast(100);
    var fees = context.parallelize(new ArrayList<>(List.of(0)), 1).map(n -> new Fee(rate));
    var collected = new ArrayList<>(fees.collect());
    var all = fees.repartition(1).cache();
    System.out.println(collected.get(0).rate.value());
    System.out.println(context.parallelize(collected, 1).map(it -> it.rate.value() + other.value()).collect());
    System.out.println(all.map(it -> it.rate.value()).collect() + " " + rate.value());
  }

  static void keys(JavaRDD<Integer> numbers) {
    var lanes = numbers.mapToPair(n -> new Tuple2<>(lane(n % 6), 1)).reduceByKey(Integer::sum, 8);
    var modes = numbers.mapToPair(n -> new Tuple2<>(Mode.values()[n % 3], 1)).groupByKey(8);
    System.out.println(lanes.values().collect() + " " + lanes.lookup(lane(4)));
    var scripts = numbers.mapToPair(n -> new Tuple2<>(Character.UnicodeScript.values()[n % 10], 1));
    System.out.println(scripts.reduceByKey(Integer::sum, 8).values().collect());
    var days = numbers.mapToPair(n -> new Tuple2<>(new Tuple2<>(1, DayOfWeek.of(n % 6 + 1)), 1));
    var byDay = days.reduceByKey(Integer::sum, 8);
    var monday = new Tuple2<>(1, DayOfWeek.MONDAY);
    System.out.println(byDay.values().collect() + " " + byDay.lookup(monday));
    // Keys without an enum are in the partitions that Spark chooses.
    var plain = numbers.mapToPair(n -> new Tuple2<>(new Tuple2<>(n % 9, "a"), n));
    System.out.println(plain.groupByKey(4).glom().map(List::size).collect());
    for (Mode mode : Mode.values()) {
      System.out.println(modes.mapValues(all -> all.iterator().next()).lookup(mode));
    }
  }

  static class Overweight extends RuntimeException {}

  static class NoScale extends Error {}

  static void listeners(JavaRDD<Integer> numbers, String folder) {
    var flushed = numbers.context().longAccumulator();
    var pairs =
        numbers.mapPartitionsToPair(
            all -> {
              TaskContext.get().addTaskCompletionListener((TaskContext task) -> flushed.add(1));
              return List.of(new Tuple2<>(0, all.next())).iterator();
            });
    System.out.println(pairs.groupByKey(2).count() + " " + flushed.value());

    try {
      numbers
          .coalesce(1)
          .foreachPartition(
              all -> {
                TaskFailureListener undo = (task, why) -> new File(folder, "undone").mkdir();
                TaskCompletionListener end =
                    task -> new File(folder, task.isFailed() ? "rolled back" : "committed").mkdir();
                TaskContext.get().addTaskFailureListener(undo).addTaskCompletionListener(end);
                throw new Overweight();
              });
    } catch (Exception failure) {
      System.out.println(failure.getCause() instanceof Overweight);
    }
    System.out.println(new TreeSet<>(List.of(new File(folder).list())));

    try {
      numbers
          .coalesce(1)
          .foreach(
              any -> {
                throw new NoScale();
              });
    } catch (Exception failure) {
      System.out.println(failure.getCause() instanceof NoScale);
    }
  }

  static void futures(JavaRDD<Integer> numbers, String folder) throws Exception {
    File gate = new File(folder, "open");
    numbers.context().setCallSite("nightly");
    var waiting =
        numbers.foreachPartitionAsync(
            all -> {
              for (int tries = 0; tries < 3000 && !gate.exists(); tries++) {
                Thread.sleep(10);
              }
            });
    System.out.println(waiting.cancel(true));
    gate.mkdir();
    System.out.println(numbers.countAsync().get() + " " + numbers.takeAsync(15).get());
    var failing = numbers.coalesce(1).map(n -> 1 / n).collectAsync();
    try {
      failing.get();
    } catch (java.util.concurrent.ExecutionException failure) {
      System.out.println(failure.getCause().getCause());
    }
  }

  static Lane lane(int n) {
    return new Lane(n, Mode.values()[n % 3], DayOfWeek.of(n + 1));
  }

  static Seal seal(int number) {
    Seal seal = new Seal();
    seal.number = number;
    return seal;
  }

  static void kryo(JavaSparkContext context) {
    var numbers = context.parallelize(new ArrayList<>(List.of(3, 1, 2, 6, 5, 4)), 2);
    var parcels = numbers.map(Parcel::new);
    var box = context.broadcast(new Tuple2<>(new Parcel(5), seal(9)));
    System.out.println(parcels.collect().stream().map(it -> it.grams).toList());
    System.out.println(parcels.reduce(Parcel::plus).grams);
    System.out.println(numbers.map(ProgramsWorld::seal).first().number);
    System.out.println(numbers.map(n -> box.value()._1.grams + box.value()._2.number).first());
    var pairs = parcels.mapToPair(it -> new Tuple2<>(it.grams % 3, it));
    var totals = pairs.foldByKey(new Parcel(0), Parcel::plus).mapValues(it -> it.grams);
    System.out.println(totals.sortByKey(true, 2).collect());

    var spark = SparkSession.builder().getOrCreate();
    var seals =
        spark
            .range(4)
            .map(
                (org.apache.spark.api.java.function.MapFunction<Long, Seal>)
                    n -> seal(n.intValue() + SparkEnv.get().conf().getInt("spark.larkspur.rate", 1)),
                Encoders.kryo(Seal.class));
    System.out.println(seals.collectAsList().stream().map(it -> it.number).toList());
    var counts = spark.range(40).selectExpr("id % 4 AS id").groupBy("id").count();
    System.out.println(counts.join(spark.range(2).hint("broadcast"), "id").sort("id").collectAsList());
  }

  /** By now the other shutdown hooks have most likely ended. */
  static void lastWords() {
    java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
    System.out.println("the end");
  }
}
