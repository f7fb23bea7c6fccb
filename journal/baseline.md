# The baseline

The main job works from start to finish: the official Java client publishes durably through a broker's death or pause,
and the outside auditor finds every promise kept. Later versions are measured against the commit tagged `baseline`.
