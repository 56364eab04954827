package carpool.spark.program.compat

import java.text.SimpleDateFormat
import java.util.concurrent.atomic.{AtomicBoolean, AtomicReference}
import java.util.{ConcurrentModificationException, IdentityHashMap}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.{Random, Try}

import carpool.link.Digest
import org.apache.commons.lang3.SerializationUtils

/**
 * A digest of the values that an object leads to, by which two processes can tell whether they have
 * the same. It is a sum, so that the order within a hash table does not count. It leaves out Scala's
 * lazy values, and the insides of loggers and of immutable formatters.
 */
private object ObjectState {
  def of(root: AnyRef): Long = {
    val seen = new IdentityHashMap[AnyRef, AnyRef]
    val waiting = mutable.Stack(root)
    seen.put(root, root)

    /** A plain value itself. Anything else is named by its class, and gets a term of its own. */
    def brief(part: Any): String = part match {
      case null => "null"
      case constant: Enum[_] => constant.name
      case (key, value) => s"${brief(key)}=${brief(value)}"
      case entry: java.util.Map.Entry[_, _] => brief(entry.getKey -> entry.getValue)
      case _ if isPlain(part) => s"$part"
      case _ =>
        val other = part.asInstanceOf[AnyRef]
        if (seen.put(other, other) == null) waiting.push(other)
        if (other.getClass.isHidden) "function" else other.getClass.getName
    }
    def inOrder(parts: IterableOnce[Any]) =
      parts.iterator.foldLeft(Digest.hasher())(_ putString brief(_)).finish().low
    def inAnyOrder(parts: IterableOnce[Any]) = parts.iterator.map(it => inOrder(Some(it))).sum

    def term(value: AnyRef): Long = value match {
      case _ if isPlain(value) => inOrder(Some(value))
      case array: Array[_] => inOrder(array.iterator)
      case list: java.util.List[_] => inOrder(list.asScala)
      case all: java.util.Collection[_] => inAnyOrder(all.asScala)
      case map: java.util.Map[_, _] => inAnyOrder(map.entrySet.asScala)
      case _ if ObjectLayout.isPrograms(value.getClass) =>
        inOrder(ObjectLayout.of(value.getClass).stateOf(value))
      case _: LazyList[_] | _: collection.View[_] => 0
      case all: collection.Seq[_] => inOrder(all)
      case all: Iterable[_] => inAnyOrder(all)
      case product: Product => inOrder(product.productIterator)
      case reference: AtomicReference[_] => inOrder(Some(reference.get))
      case optional: java.util.Optional[_] => inOrder(optional.stream.toArray)
      // Its serialised form has the time when it was made, and the last that it has formatted.
      case format: SimpleDateFormat =>
        val locale = format.getDateFormatSymbols.getMonths.mkString
        inOrder(Seq[Any](format.toPattern, format.getTimeZone.getID, format.isLenient, locale))
      case _ => ofOpaque(value)
    }

    var sum = 0L
    try while (waiting.nonEmpty) sum += term(waiting.pop())
    catch { case _: ConcurrentModificationException => () } // Another task is changing it.
    sum
  }

  /** An object of the JDK's or of a library's. If nothing shows its state, only itself has it. */
  private def ofOpaque(value: AnyRef): Long = {
    val kind = value.getClass
    def serialised = Try(SerializationUtils.serialize(value.asInstanceOf[java.io.Serializable]))
    if (kind.isHidden || kind.getName.endsWith("Logger")) 0
    else
      serialised.map(Digest.of(_).low).getOrElse {
        if (ObjectLayout.of(kind).isImmutable) 0 else ThisProcess
      }
  }

  private val ThisProcess = Random.nextLong()

  /** The JDK's numbers, texts, times and names, whose `toString` gives their value. */
  private def isPlain(part: Any) = part match {
    case _: Number | _: Comparable[_] | _: AtomicBoolean | _: Class[_] =>
      part.getClass.getModule.isNamed
    case _ => false
  }
}
