package android.net;

import java.net.URI;

public record Uri(URI parts) {
    public static Uri parse(String text) { return new Uri(URI.create(text)); }
    public static Uri fromParts(String scheme, String rest, String fragment) { return parse(scheme + ":" + rest); }
    public String getScheme() { return parts.getScheme(); }
    public String getAuthority() { return parts.getAuthority(); }
    public String getPath() { return parts.getPath(); }
    public String getHost() { return parts.getHost(); }
    public String getQueryParameter(String name) { return parts.getQuery().replaceAll(".*" + name + "=|&.*", ""); }
    public boolean getBooleanQueryParameter(String name, boolean absent) { return parts.getQuery().contains(name + "=true"); }
}
