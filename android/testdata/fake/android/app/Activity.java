package android.app;

import android.content.Context;
import android.content.Intent;
import android.os.Bundle;
import android.view.View;
import java.util.ArrayList;
import java.util.List;

public class Activity extends Context {
    public final List<String> started = new ArrayList<>();
    public final float density = 1;
    public View content;
    public boolean finished;

    protected void onCreate(Bundle saved) { }
    protected void onResume() { }
    protected void onPause() { }
    protected void onDestroy() { }
    public void onBackPressed() { }
    public void onRequestPermissionsResult(int request, String[] permissions, int[] results) { }
    public void startActivity(Intent intent) { started.add(intent.action); }
    public void requestPermissions(String[] permissions, int request) { started.add("permissions"); }
    public void setContentView(View view) { content = view; }
    public void moveTaskToBack(boolean any) { }
    public void finishAffinity() { finished = true; }
    public void recreate() { }
    public Activity getResources() { return this; }
    public Activity getDisplayMetrics() { return this; }
    public String getPackageName() { return "org.example.county"; }
    public int getColor(Enum<?> id) { return id.ordinal(); }
}
