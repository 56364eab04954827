package carpool.pool;

/**
 * How one stage of a job ran.
 *
 * @param coding the r that it ran at
 * @param uncodedReason why it was not coded, if it was not
 * @param sharedBy how many jobs used it
 * @param size null if it did not finish
 */
public record StageReport(
    String id,
    String description,
    int coding,
    String uncodedReason,
    int sharedBy,
    Figures figures,
    double seconds,
    StageSize size) {}
