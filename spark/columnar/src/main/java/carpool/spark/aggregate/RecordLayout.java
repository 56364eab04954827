package carpool.spark.aggregate;

import java.io.Serializable;
import java.util.List;

/**
 * The two records of an aggregate. A row has keys and then arguments, and a group has keys and then
 * buffers. The keys take the first {@code keyWords} of both, and their unused bits are zero.
 *
 * @param sortedKey one of the keys, whose equal values arrive together; or null
 */
public record RecordLayout(
    List<Field> keys,
    List<Field> arguments,
    List<Field> buffers,
    int keyWords,
    int rowWords,
    int groupWords,
    Field sortedKey)
    implements Serializable {}
