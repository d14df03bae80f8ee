# Unfinished fixes

Each patch attempts to fix open bugs of one area, and names the commit that it applies to. None is part of the product, and none has
passed CI or a review. Delete a patch when its fixes are merged or abandoned.
