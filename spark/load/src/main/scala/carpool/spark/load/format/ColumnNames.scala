package carpool.spark.load.format

/** Tells a CSV header from a row where all the columns are text, and so no type can. */
private[load] object ColumnNames {

  /** Words that say what kind of thing a value is, and are not such a value themselves. */
  private val Words = ("""
    account address category city code color colour column comment company country currency
    customer date department depot description destination email field first full id key label
    language last message name note notes number origin phone product region sku source state
    status street surname tag target text title type url user username uuid value word zip
    """).trim.split("\\s+").toSet

  private val WordBreak = "[-_. ]+|(?<=[a-z])(?=[A-Z])".r

  /** Whether the fields have nothing but such words, as in `name` and `country_code`. */
  def areCommon(fields: Seq[String]): Boolean = {
    val filled = fields.filter(field => field != null && field.nonEmpty)
    filled.nonEmpty &&
    filled.forall(field =>
      WordBreak.split(field.trim).map(Columns.lower).forall(Words) && field.exists(_.isLetter)
    )
  }
}
