package carpool.spark.plan.sandbox

import java.io.StringReader
import javax.xml.parsers.SAXParserFactory

import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.types.DataType
import org.apache.spark.unsafe.types.UTF8String
import org.xml.sax.{Attributes, InputSource, SAXException}
import org.xml.sax.ext.DefaultHandler2

/**
 * An argument of an `xpath` function, which it passes on unless the function would then reach outside
 * the job. It checks values, so it holds for those of a table too, and in whichever process runs it.
 *
 * @param isPath false for the document
 */
final case class XPathGuard(child: Expression, isPath: Boolean) extends UnaryExpression {
  override def dataType: DataType = child.dataType

  /** A column that has no alias is named after this, and must keep stock Spark's name. */
  override def sql: String = child.sql
  override def toString: String = child.toString

  def check(value: UTF8String): UTF8String = {
    if (isPath) XPathGuard.checkPath(value.toString) else XPathGuard.checkDocument(value)
    value
  }

  override protected def nullSafeEval(value: Any): Any = check(value.asInstanceOf[UTF8String])

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode =
    defineCodeGen(
      context,
      result,
      value => s"${context.addReferenceObj("guard", this)}.check($value)"
    )

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private[plan] object XPathGuard {
  private val Doctype = UTF8String.fromString("<!DOCTYPE")

  /** The name, unless what follows shows that it is an element's or part of a text. */
  private val PropertyCall = """system-property(?!\s*(?:\z|[\w./\[\]|=)'",<>!-]))""".r.unanchored

  private def checkPath(path: String): Unit = if (PropertyCall.matches(path))
    throw SqlSandbox.refusal("XPath's system-property reads the settings of the pool's processes")

  /** Spark's parser leaves external entities alone, but loads an external DTD from any address. */
  private def checkDocument(xml: UTF8String): Unit = if (xml.contains(Doctype)) {
    val (reader, prolog) = (SAXParserFactory.newInstance().newSAXParser().getXMLReader, new Prolog)
    reader.setContentHandler(prolog)
    reader.setErrorHandler(prolog)
    reader.setProperty("http://xml.org/sax/properties/lexical-handler", prolog)
    try reader.parse(new InputSource(new StringReader(xml.toString)))
    catch { case _: NothingExternal => }
  }

  /** Ends the parse at the document's type or first element, and so before anything is loaded. */
  private final class Prolog extends DefaultHandler2 {
    override def startDTD(name: String, publicId: String, systemId: String): Unit =
      if (systemId == null) throw new NothingExternal
      else throw SqlSandbox.refusal("an XML document's DOCTYPE makes xpath open a file or a URL")

    override def startElement(uri: String, local: String, name: String, all: Attributes): Unit =
      throw new NothingExternal
  }

  private final class NothingExternal extends SAXException
}
