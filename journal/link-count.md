# Bounding the number of links
