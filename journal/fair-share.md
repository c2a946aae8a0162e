# Quotas, and a fair share under overload
