package carpool.planner;

/** What some work takes of the link and of the cores. */
record Cost(double linkBytes, double cpuSeconds) {
  static final Cost NONE = new Cost(0, 0);

  Cost plus(Cost other) {
    return new Cost(linkBytes + other.linkBytes, cpuSeconds + other.cpuSeconds);
  }
}
