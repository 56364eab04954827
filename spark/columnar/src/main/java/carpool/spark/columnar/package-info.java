/**
 * The block format, in which both a table's chunks and a shuffle's pieces are stored.
 *
 * <p>A chunk or a piece is blocks end to end, and no rows are no bytes. Blocks do not hold their
 * schema: the reader must know it. On disk, a chunk may have them {@linkplain
 * carpool.spark.columnar.chunk column by column}.
 *
 * <pre>
 * block   = version:u8 rows:varint section+   one section a column, so that readers can skip it;
 *                                             a small block has one section for all its columns
 * shared  = version:u8 rows:varint present:varint [ranks:section] section+
 * booked  = version:u8 codebook:u64 present:varint (length:varint rows:varint stream)+
 * section = length:varint column+ padding
 * column  = ALL_NULL | [SOME_NULL bitmap] values      of the rows that are not null
 * values  = integers | doubles | strings              see the codec of each name
 *         | lengths:integers column+                  arrays and maps: the elements, end to end
 *         | STRUCT column*                            structs, intervals and variants
 * </pre>
 *
 * <p>A shared block holds rows of the partitions of one {@linkplain carpool.spark.columnar.Shares
 * share}, in the order in which they came. {@code present} has a bit for the slot of each partition
 * that has rows in it. If there are several, {@code ranks} says for each row which of them it is
 * in.
 *
 * <p>A booked block is written with a {@linkplain carpool.spark.columnar.codebook codebook}. It has
 * one section for each partition that is present, so a reader decodes no rows but its own. A piece
 * may mix such blocks with the others.
 *
 * <p>Every encoding of values starts with a tag byte that differs from the two null markers, so a
 * column without nulls pays nothing for them. {@link carpool.spark.columnar.BlockFormat} has the
 * constants and the rule that bounds what a reader allocates. journal/columnar-encoding.md has the
 * measurements behind the choices.
 */
package carpool.spark.columnar;
