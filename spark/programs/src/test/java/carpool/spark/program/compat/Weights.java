package carpool.spark.program.compat;

import java.io.Serializable;
import java.math.BigDecimal;
import java.text.SimpleDateFormat;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntUnaryOperator;

/** A program's classes, for {@code WholeObjectsTest} to load once for each process. */
public final class Weights {
  private Weights() {}

  static class Unit implements Serializable {
    final Map<Unit, Integer> factors = new HashMap<>();
    int uses;
  }

  record Depot(String name) {}

  static class Scale {
    final Unit unit = new Unit();
  }

  static class Worker {
    final UUID id = UUID.randomUUID();
  }

  interface Units {
    Unit GRAM = new Unit();
    Unit[] OLD = {new Unit(), new Unit()};
    List<Unit> LARGE = List.of(new Unit(), new Unit());
    Map<String, Unit> NAMED = Map.of("oz", new Unit(), "lb", new Unit());
    Scale SCALE = new Scale();
    Depot OSLO = new Depot("oslo");
    Object MISSING = new Object();
    int[] NONE = {};
    DateTimeFormatter DAY = DateTimeFormatter.ofPattern("EEE");
    IntUnaryOperator TWICE = n -> 2 * n;
    Worker SELF = new Worker();
    List<String> SEEN = new ArrayList<>();
  }

  interface Defaults {
    Unit UNIT = Units.GRAM;
  }

  static class Config {
    static final Config DEFAULT = new Config();
    final Unit unit = Units.GRAM;
  }

  static class Calendar {
    static final Calendar CURRENT = new Calendar();
    private SimpleDateFormat day = new SimpleDateFormat("EEE");
  }

  static class Zone implements Serializable {
    static final Zone[] MADE = new Zone[10];
    int id;
  }

  static class Tariff {
    static final Tariff CURRENT = new Tariff();
    private Integer rate;

    Tariff setUp(int given) {
      rate = given;
      return this;
    }

    int rate() {
      if (rate == null) {
        rate = 1;
      }
      return rate;
    }
  }

  static class Blocklist {
    static final Blocklist CURRENT = new Blocklist();
    final BitSet customers = new BitSet();
    int version;
  }

  static class Unused {
    static final Unit NEVER = List.<Unit>of().get(0);
  }

  public static Object[] constants() {
    if (Units.GRAM.factors.isEmpty()) {
      Units.LARGE.forEach(unit -> Units.GRAM.factors.put(unit, 1000));
    }
    return new Object[] {
      Units.GRAM,
      Units.OLD[1],
      Units.LARGE.get(1),
      Units.NAMED.get("oz"),
      Units.SCALE.unit,
      Units.OSLO,
      Units.MISSING,
      Units.NONE,
      Units.DAY,
      Units.TWICE,
      Calendar.CURRENT,
      Unused.class,
      BigDecimal.ZERO,
      Boolean.TRUE,
      7,
      "gram"
    };
  }

  public static Object[] byDefault() {
    return new Object[] {Config.DEFAULT.unit == Defaults.UNIT ? Defaults.UNIT : null};
  }

  public static Object[] gram() {
    return new Object[] {Units.GRAM};
  }

  public static Object[] madeOnFirstUse() {
    Zone.MADE[7] = new Zone();
    return new Object[] {Zone.MADE[7]};
  }

  public static Object[] setUpTariff() {
    return new Object[] {Tariff.CURRENT.setUp(2)};
  }

  public static Object[] setUpBlocklist() {
    Blocklist.CURRENT.customers.set(7);
    return new Object[] {Blocklist.CURRENT};
  }

  public static Object[] lookalikes() {
    return new Object[] {new Depot("oslo"), new int[0], new String("gram")};
  }

  public static Object[] used() {
    Units.GRAM.uses++;
    return new Object[] {Units.GRAM};
  }

  public static Object[] ofThisProcess() {
    Units.SEEN.add("bergen");
    return new Object[] {Units.SELF, Units.SEEN};
  }

  public static String describe(Object[] ofAProcess) {
    return ((Worker) ofAProcess[0]).id + " " + ofAProcess[1];
  }
}
