import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.ibm.icu.util.TimeZone;
import com.ibm.icu.util.ULocale;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.CookieManager;
import java.net.HttpURLConnection;
import java.net.ProxySelector;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.Provider;
import java.security.Security;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.security.auth.kerberos.KerberosPrincipal;
import net.razorvine.pickle.Pickler;
import net.razorvine.pickle.Unpickler;
import org.apache.commons.lang3.builder.ToStringBuilder;
import org.apache.commons.lang3.builder.ToStringStyle;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hive.ql.exec.MapredContext;
import org.apache.hadoop.hive.ql.io.IOContextMap;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableName;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.io.serializer.WritableSerialization;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.authentication.util.KerberosName;
import org.apache.hadoop.security.ssl.DelegatingSSLSocketFactory;
import org.apache.hadoop.security.token.Token;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.types.UDTRegistration;
import org.joda.time.DateTimeUtils;

/**
 * NAME: one task checks that each piece of a JVM's state is as in a new JVM, and then changes it.
 * Prints those that were not. It opens no connection.
 */
public class Logins {
  private static boolean hasSerialized;

  public static class OwnSerialization extends WritableSerialization {
    { hasSerialized = true; }
  }

  interface Change {
    void make() throws Exception;
  }

  static Callable<Boolean> fresh(Callable<Boolean> isFresh, Change change) {
    return () -> {
      boolean wasFresh = isFresh.call();
      change.make();
      return wasFresh && !isFresh.call();
    };
  }

  static void setFile(String property, String text) throws Exception {
    System.setProperty(property, Files.writeString(Files.createTempFile("login", ""), text).toString());
  }

  static Map<String, Callable<Boolean>> checks(String name) throws Exception {
    var hadoop = new Configuration();
    hadoop.set("iocontext.input.name", "scans");
    var all = new LinkedHashMap<String, Callable<Boolean>>();
    all.put("current user", fresh(
        () -> UserGroupInformation.getCurrentUser().getTokens().isEmpty(),
        () -> UserGroupInformation.getCurrentUser().addToken(new Token<>())));
    all.put("login user", fresh(
        () -> !UserGroupInformation.getLoginUser().getUserName().equals("depot"),
        () -> UserGroupInformation.setLoginUser(UserGroupInformation.createRemoteUser("depot"))));
    all.put("realm", () -> {
      setFile("java.security.krb5.conf", "[libdefaults]\ndefault_realm = " + name + "\n");
      return new KerberosPrincipal("depot").getRealm().equals(name);
    });
    all.put("name rules", fresh(() -> !KerberosName.getRules().contains("depot"), () -> KerberosName.setRules("RULE:[1:depot]")));
    all.put("kind of login", fresh(() -> !UserGroupInformation.isSecurityEnabled(), () -> {
      var secure = new Configuration();
      secure.set("hadoop.security.authentication", "kerberos");
      secure.set("hadoop.security.auth_to_local", "RULE:[1:depot]");
      UserGroupInformation.setConfiguration(secure);
    }));
    all.put("token service", fresh(
        () -> SecurityUtil.buildTokenService(new java.net.InetSocketAddress("localhost", 1)).toString().startsWith("127"),
        () -> SecurityUtil.setTokenServiceUseIp(false)));
    all.put("JAAS", () -> {
      setFile("java.security.auth.login.config", name + " { Module required; };");
      return javax.security.auth.login.Configuration.getConfiguration().getAppConfigurationEntry(name) != null;
    });
    all.put("trust store", () -> {
      var known = KeyStore.getInstance(Path.of(System.getProperty("java.home"), "lib/security/cacerts").toFile(), (char[]) null);
      var own = KeyStore.getInstance("JKS");
      own.load(null, null);
      for (String alias : java.util.Collections.list(known.aliases()).subList(0, name.length())) {
        own.setCertificateEntry(alias, known.getCertificate(alias));
      }
      own.store(Files.newOutputStream(Path.of("trust.jks")), new char[0]);
      System.setProperty("javax.net.ssl.trustStore", "trust.jks");
      Object manager = FieldUtils.readField(FieldUtils.readField(SSLContext.getDefault(), "contextSpi", true), "trustManager", true);
      return ((javax.net.ssl.X509TrustManager) manager).getAcceptedIssuers().length == name.length();
    });
    all.put("Hadoop's sockets", fresh(
        () -> DelegatingSSLSocketFactory.getDefaultFactory() == null,
        () -> DelegatingSSLSocketFactory.initializeDefaultFactory(DelegatingSSLSocketFactory.SSLChannelMode.Default_JSSE)));
    all.put("host names", fresh(
        () -> !HttpsURLConnection.getDefaultHostnameVerifier().verify("depot", null),
        () -> HttpsURLConnection.setDefaultHostnameVerifier((host, session) -> true)));
    all.put("providers", fresh(() -> Security.getProvider("depot") == null, () -> Security.addProvider(new Provider("depot", "1", "") {})));
    all.put("security properties", fresh(() -> Security.getProperty("depot") == null, () -> Security.setProperty("depot", name)));
    all.put("authenticator", fresh(() -> Authenticator.getDefault() == null, () -> Authenticator.setDefault(new Authenticator() {})));
    all.put("proxies", fresh(() -> ProxySelector.getDefault() != null, () -> ProxySelector.setDefault(null)));
    all.put("cookies", fresh(() -> CookieHandler.getDefault() == null, () -> CookieHandler.setDefault(new CookieManager())));
    all.put("redirects", fresh(() -> HttpURLConnection.getFollowRedirects(), () -> HttpURLConnection.setFollowRedirects(false)));
    all.put("URL handlers", () -> {
      URL.setURLStreamHandlerFactory(protocol -> null);
      return true;
    });
    all.put("user types", fresh(() -> !UDTRegistration.exists("Depot"), () -> UDTRegistration.register("Depot", name)));
    all.put("writables", fresh(() -> !WritableName.getName(Text.class).equals("depot"), () -> WritableName.setName(Text.class, "depot")));
    all.put("serializations", () -> {
      hadoop.set("io.serializations", OwnSerialization.class.getName());
      WritableUtils.clone(new Text(), hadoop);
      return hasSerialized;
    });
    all.put("picklers", fresh(
        () -> new Pickler().dumps(new java.util.Date(0)).length > 9,
        () -> Pickler.registerCustomPickler(java.util.Date.class, (date, out, pickler) -> out.write('N'))));
    all.put("unpicklers", fresh(
        () -> !"depot".equals(new Unpickler().loads("cdepots\nDepot\n)R.".getBytes())),
        () -> Unpickler.registerConstructor("depots", "Depot", values -> "depot")));
    all.put("Joda's clock", fresh(() -> DateTimeUtils.currentTimeMillis() > 0, () -> DateTimeUtils.setCurrentMillisFixed(0)));
    all.put("style of text", fresh(
        () -> ToStringBuilder.getDefaultStyle() == ToStringStyle.DEFAULT_STYLE,
        () -> ToStringBuilder.setDefaultStyle(ToStringStyle.JSON_STYLE)));
    all.put("Jackson's limits", fresh(
        () -> StreamReadConstraints.defaults().getMaxNestingDepth() != 77,
        () -> StreamReadConstraints.overrideDefaultStreamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(77).build())));
    all.put("Jackson's limits for writing", fresh(
        () -> StreamWriteConstraints.defaults().getMaxNestingDepth() != 77,
        () -> StreamWriteConstraints.overrideDefaultStreamWriteConstraints(StreamWriteConstraints.builder().maxNestingDepth(77).build())));
    var simple = org.apache.commons.lang.builder.ToStringStyle.SIMPLE_STYLE;
    all.put("older style of text", fresh(
        () -> org.apache.commons.lang.builder.ToStringBuilder.getDefaultStyle() != simple,
        () -> org.apache.commons.lang.builder.ToStringBuilder.setDefaultStyle(simple)));
    all.put("ICU's zone", fresh(
        () -> !TimeZone.getDefault().getID().equals("Pacific/Chatham"),
        () -> TimeZone.setDefault(TimeZone.getTimeZone("Pacific/Chatham"))));
    all.put("ICU's locale", fresh(
        () -> ULocale.getDefault().getKeywordValue("depot") == null && ULocale.getDefault(ULocale.Category.FORMAT).getKeywordValue("depot") == null,
        () -> ULocale.setDefault(ULocale.getDefault().setKeywordValue("depot", name))));
    all.put("Hive's input", fresh(() -> IOContextMap.get(hadoop).isBlockPointer(), () -> IOContextMap.get(hadoop).setBlockPointer(false)));
    all.put("Hive's context", fresh(() -> MapredContext.get() == null, () -> MapredContext.init(true, new JobConf())));
    return all;
  }

  static String failureOf(Callable<Boolean> check) {
    try {
      return check.call() ? null : "not its own";
    } catch (Throwable e) {
      return e.toString();
    }
  }

  public static void main(String[] arguments) {
    var names = new JavaSparkContext().parallelize(List.of(arguments[0]), 1);
    System.out.println(names.map(name -> {
      var failures = new LinkedHashMap<String, String>();
      checks(name).forEach((what, check) -> failures.computeIfAbsent(what, key -> failureOf(check)));
      return failures.toString();
    }).collect());
  }
}
