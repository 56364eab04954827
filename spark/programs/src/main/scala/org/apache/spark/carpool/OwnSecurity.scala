package org.apache.spark.carpool

import java.util.concurrent.atomic.AtomicReference
import java.util.function.UnaryOperator
import java.util.{Hashtable, ServiceLoader}

import carpool.spark.patch.BytecodePatch
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.hadoop.security.token.TokenRenewer
import org.apache.hadoop.security.{SecurityInfo, UserGroupInformation}

/**
 * Gives each program in a shared executor its own logins, tokens, trusted certificates and defaults
 * for connections. journal/state-between-jobs.md lists all such state.
 */
private object OwnSecurity {
  import OwnStatics.Copy

  private val DefaultManagers = "sun.security.ssl.SSLContextImpl$DefaultManagersHolder"

  /** The class then fills the field on its first use, from the program's own settings. */
  private val unset: Copy = (_, _) => null

  private val cloned: Copy = (_, shared) => shared.asInstanceOf[Hashtable[_, _]].clone()

  /** By the field's name. Any other starts with the executor's value, which no program can alter. */
  private val FirstValues = Map[String, Copy](
    "loginUserRef" -> ((_, _) => new AtomicReference[AnyRef]),
    "defaultRealm" -> unset,
    "securityInfoProviders" -> ((loader, _) => ServiceLoader.load(classOf[SecurityInfo], loader)),
    "tokenKindMap" -> unset,
    "renewers" -> ((loader, _) => ServiceLoader.load(classOf[TokenRenewer], loader)),
    "instance" -> unset,
    "configuration" -> unset,
    "singleton" -> unset,
    "props" -> cloned,
    "defaultContext" -> { (_, _) =>
      ProgramEnvironment.choosing(None)(Class.forName(DefaultManagers))
      javax.net.ssl.SSLContext.getInstance("Default")
    },
    "reservedException" -> unset,
    "keyManagers" -> ((_, _) => defaultManagers("getKeyManagers")),
    "trustManagers" -> ((_, _) => defaultManagers("getTrustManagers")),
    "tam" -> { (_, shared) =>
      val constructor = shared.getClass.getDeclaredConstructor()
      constructor.setAccessible(true)
      constructor.newInstance()
    },
    "defaultSSLSocketFactory" -> unset,
    "handlers" -> cloned
  )

  /** Call it with the pool's class loader, and outside any program. */
  def install(): Unit = {
    separateCurrentUser()
    BytecodePatch.SecurityState.foreach(OwnStatics.separateAll(_, FirstValues))
  }

  /** Spark runs all tasks as one subject, which holds the tokens that any of them adds to its user. */
  private def separateCurrentUser(): Unit = {
    def subjectOf(user: UserGroupInformation) = FieldUtils.readField(user, "subject", true)
    val user = UserGroupInformation.getCurrentUser
    val shared = subjectOf(user)
    val own = new OwnStatics.Field(
      BytecodePatch.CurrentUser.className,
      Some { (_, _) =>
        val copy = UserGroupInformation.createRemoteUser(user.getUserName)
        copy.addCredentials(user.getCredentials)
        subjectOf(copy)
      }
    )
    val choose: UnaryOperator[AnyRef] = subject => if (subject eq shared) own(subject) else subject
    val bridge = new JdkBridge("Subject", Seq("choose" -> choose))
    bridge.change(BytecodePatch.CurrentUser) {
      _.insertAfter(s"$$_ = ($$r) ${bridge.as("Function", "choose")}.apply($$_);")
    }
  }

  private def defaultManagers(getter: String): AnyRef = {
    val method = Class.forName(DefaultManagers).getDeclaredMethod(getter)
    method.setAccessible(true)
    method.invoke(null)
  }
}
