# Compression and deltas
