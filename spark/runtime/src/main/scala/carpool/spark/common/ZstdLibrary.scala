package carpool.spark.common

import com.github.luben.zstd.util.Native

/**
 * The library unpacks itself to disk on first use, and a class whose first use met a full disk stays
 * broken for as long as its process lives. So a process that lives long loads it as it starts.
 */
private[spark] object ZstdLibrary {

  /** Says why not, if it could not. The first use then tries again. */
  def load(): Option[String] =
    try {
      Native.load()
      None
    } catch { case e: LinkageError => Some(e.getMessage) }
}
