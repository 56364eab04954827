/**
 * How a table's chunk is laid out on disk, so that a scan reads and verifies only its own columns.
 *
 * <pre>
 * chunk   = block*                   a small chunk, one with huge rows, and all up to release 0.3.0
 *         | group+ footer            the same blocks, column by column
 * group   = 2:u8 width:i32 length:i32+ column+ headers      about 32 MiB of blocks
 * column  = section*                                of each block that has one for each column
 * headers = (version:u8 rows:varint [section])*     of each block, with a small block's section
 * footer  = 3:u8 state (length:i32 digest)+ stateLength:i32 width:i32 groups:i32 magic:i64
 * </pre>
 *
 * <p>Each column of a group is a <em>range</em> of the file, and so are its headers. A group has
 * {@code width} ranges, and the footer has every range's length and digest. The catalog knows only
 * the digest of the whole file, so the footer also has the {@code state} of that hash after all the
 * groups. A reader resumes the hash from there, and so verifies the footer against the catalog.
 *
 * <p>journal/column-reads.md has the alternatives.
 */
package carpool.spark.columnar.chunk;
