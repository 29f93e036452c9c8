# Spreading a split tenant's name
