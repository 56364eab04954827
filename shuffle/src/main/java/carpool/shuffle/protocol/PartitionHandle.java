package carpool.shuffle.protocol;

import carpool.link.Digest;
import java.io.Serializable;

/**
 * What a reducer is given to read a partition by.
 *
 * @param session names the coordinator's set of accepted map outputs
 * @param checksum the {@link ChecksumSum} of the partition's accepted pieces. A reader that arrives
 *     at the same sum has exactly one piece of every input.
 */
public record PartitionHandle(Digest stage, long session, int partition, Digest checksum)
    implements Serializable {}
